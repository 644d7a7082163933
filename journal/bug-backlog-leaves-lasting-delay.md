# A publisher's backlog leaves a lasting delay

**Open.** Known from earlier runs; a model that tested the known limits reproduced it. `tests/bugs/ingest/backlog_leaves_lasting_delay.py` shows it, as an expected failure.

- **Trigger:** A new RTMP session sends a 25 s backlog, and continues in real time.
- **Got:** The delay stays at 14.9 s or more for the 20 s observed.
- **Runs:** 3 of 3, several at a time. The control (a 5 s backlog) holds.

## Why it is open

No fix was built. The pacer stops reading at a lead of 10 s, and up to there a backlog looks exactly like a file that is sent too fast, which must be paced.
Any faster rate would speed that file up, and dropping the backlog loses frames. A fix has to read ahead until the input slows to real time, which works only for backlogs
that fit the 48 MiB buffer. It must do so before it saves the first frame, since that frame's arrival fixes the session's dates, which would otherwise run ahead by the backlog.

Reading ahead was considered again, and rejected. It would also read up to 130 s of a file at once, so ffmpeg would exit with all of that unsaved in one node's memory. That trades a delay for lost frames.

## Simulator seed 880282

It ends with an acknowledgement delay of 15 s. A synthetic session had retried for the length of an outage, which [permits a backlog](../src/protocol/ingest/pacer.h) of the time that the channel is behind its schedule.
A competing session saved two frames just before it, which put the channel on schedule again. The first session thus had only the 10 s lead.
