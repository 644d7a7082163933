# The SRT gateway exited under a new publisher

## Symptom

Found by a model that tested ingest. A publisher that connected in the last second of the gateway's 30 s idle period had 13 of 120 pictures saved, and
ffmpeg exited 0.

## Cause

The loop tested the idle time before it sampled the number of publishers.

## Fix

Each change of that number records its time under a mutex, and the gateway tests both and exits while it holds the mutex.

## Tests

The script `ingest/srt_idle_exit_race`, which needs the real 30 s.

## Cost and alternatives

Swapping the two tests would have left a shorter race.
