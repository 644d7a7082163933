# A viewer that read slowly was disconnected

**Fixed.** Known from earlier runs; a model that tested the known limits reproduced it with `tests/bugs/delivery/slow-viewer-disconnected.py`.

- **Trigger:** a viewer reads a 1.5 MB segment at 16 or 32 kbit/s, with an MTU of 1,500.
- **Got:** 705,257 of 1,500,832 bytes.
- **Cause:** only a write renewed the 30 s timeout. A socket becomes writable only after much of its buffer is sent, and the client reopens its window only after reading much of its own.
  At 16 kbit/s, `TCP_INFO` showed 135,648 bytes acknowledged after 3.7 s, and no more until 69 s. So for that long, no server can tell this client from one that has stopped.
- **Fix:** when the timeout expires, `Connection::extend_write_deadline` adds 30 s per 32 KiB that the client has acknowledged since the last such check, up to 120 s.
- **Tests:** `KeepsClientWhoseReceiveWindowStaysClosedForOneWriteTimeout`, and the script. `ClosesStalledClientAndReleasesBody` is unchanged.
- **Cost:** a client that has stopped keeps its connection for up to 150 s after its last acknowledgement, instead of 30 s. The 128 MiB bound on held segments is unchanged.
- **Failed attempt:** a timeout of 30 s from the kernel's last acknowledgement. The window stays closed for longer.
