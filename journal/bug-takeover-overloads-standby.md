# A takeover overloads its standby

**Fixed.** It remained after a model fixed [uneven takeovers](bug-known-uneven-takeovers.md), whose entry has the details. `tests/bugs/history/takeover_overloads_standby.py` is the regression test.

- **How it shows:** the first standby shares its core with a busy process, and the rendition moves again after the takeover (P17).
- **Cause:** a vacant lease goes to the first standby whatever its load.
- **Fix:** a standby probes its CPU before it takes a vacant lease, and a busy one yields to the next. See [shedding encoders by priority](encoder-priority.md).
