# A late backup that had just connected repeated media

## Symptom

Found by a model that tested ingest. A backup 6 s late connected 3 s before the main publisher stalled, and 5 s were saved twice.

## Cause

It knew only the log's positions since its own connection. Its frames were older than all of them, so it passed for another encoder.

## Fix

Replicas keep a position for each 100 ms in memory (`log::PositionHistory`), and send those of the last 10 s to a publisher that starts to wait.

## Tests

`BufferedSessionTest.LateBackupThatConnectedRecentlyRepeatsNothing` failed before.

## Cost and alternatives

Up to 256 samples of memory per H.264 replica. The history is lost if all three replicas restart, and a late backup that connects just then can still
repeat media. Putting it in each record would have survived that, for several hundred bytes a frame.
