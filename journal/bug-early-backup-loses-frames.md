# An early backup turned a 4 s outage into 10 s of lost frames

## Symptom

Found by a model that followed up earlier testers' leads. With a backup 8 s ahead and a 4 s outage of the quorum, 666 of 960 pictures were saved
whenever the backup won the log.

## Cause

Frames were discarded 10 s after their arrival, whether or not the log had them.

## Fix

A backup of the same bitstream keeps everything from 3 s before the log's last picture, and discards nothing without a quorum.

## Tests

`BufferedSessionTest.EarlyBackupKeepsItsFramesThroughAnOutage` failed before.

## Cost and alternatives

The 48 MiB limit still applies while a quorum answers, which is 9 s at 44 Mbit/s. Pausing the backup instead would hide a frozen main publisher, whose
stall is measured by the backup's arrivals.
