# Encoder pool and synthetic checkpoints

These choices come from reasoning and unit tests; the alternatives were not measured.

## Resuming inside a segment

A segment's header holds its frame count, which is unknown until the segment ends, yet chunks are committed every few frames. So the
header leaves the encoder last, and the checkpoint must carry everything in it: the position and the state at the keyframe. The
checkpoint reuses the header's own byte layout, so one reader serves both. A test resumes with a new encoder after every frame and
gets the same bytes.

The encoder refuses a frame that does not follow its predecessor. Without that check, a replay bug would yield a well-formed segment
whose header describes other frames.

## Fractional cores

A budget of 2.5 cores needs three threads. Slowing each thread to 83% would also slow a lone encoder, which would misstate replay
time after a failover. Instead, jobs run at full speed and their starts are spaced by `cost / cores`. Up to 5 ms of unused budget
carries over, so that late wake-ups do not lower the rate.

## The source rendition

The source must be saved even under CPU overload. A priority in the shared queue would still make it wait for a running 16 ms frame,
so encoders without a cost have their own thread, at nice +2 against +10.

## Burning CPU time

`CLOCK_THREAD_CPUTIME_ID` needs a system call, so spinning on it would model an encoder as kernel time. The loop spins on the
monotonic clock for at most 1 ms and then reads the CPU clock. It also checks for `StopEncoder` there, so a fenced encoder frees its
core within a millisecond of CPU time. Hashing counts towards the frame's cost.
