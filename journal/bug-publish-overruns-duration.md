# vmesh publish overran --duration with a fast pipe

## Symptom

Found by a model that tested video. `--duration 5s` was still on air after 30 s.

## Cause

The session ends after the frames already sent. The socket buffers held minutes of them, which the node reads in real time.

## Fix

The client has at most 3 s of media unacknowledged. The same run now ends after 8.3 s.

## Tests

`test_publish_ends_soon_after_its_duration_although_its_pipe_is_ahead` failed before.

## Cost and alternatives

A backlog drains at 3 s of media per round trip at most.
