# `last_end` blamed the broadcaster for `rotate-key`

Known from earlier runs; a model that tested the known limits reproduced it with `vmesh publish`.

- **Cause:** every refusal ended the session as `broadcaster_gone`.
- **Fix:** the cause is `key_rotated`. A native session stays open, since its client may resume with the new key, so the cause [is recorded](bug-end-cause-after-quorum-loss.md) for the replica that ends it.
- **Test:** `ClosedSessionTest.LastEndNamesAKeyRotation` failed before.
- **Failed attempt:** a draft stored it in `FrameState.end`, which status reports take for an ended session.
