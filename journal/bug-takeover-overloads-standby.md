# A takeover overloads its standby

**Open.** It remained after a model fixed [uneven takeovers](bug-known-uneven-takeovers.md), whose entry has the details. `tests/bugs/history/takeover_overloads_standby.py` shows it, as an expected failure.

- **How it shows:** the first standby shares its core with a busy process, and the rendition moves again after the takeover (P17).
- **Cause:** a vacant lease goes to the first standby whatever its load.
- **Why it has no fix:** none was tried. A standby that encodes nothing has no measurement of its capacity.
