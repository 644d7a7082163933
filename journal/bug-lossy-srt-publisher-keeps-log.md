# An intact backup did not replace an SRT publisher that lost pictures

## Symptom

From the journal, where it was a known limit. Outages of 0.2 to 0.55 s and 3 s of 50% loss did not show it on loopback. Dropping 1% of the data
packets and every retransmission for 4 s did, with a GOP of 10 pictures: 420 to 435 of 480 were saved in three runs, although an RTMP backup had them
all.

## Cause

After a loss the demultiplexer skips to the next keyframe, and the log advances again before the backup's 600 ms have passed.

A second defect was behind it. If the log had hold frames in place of lost pictures, a backup continued after them within the GOP, with pictures whose
references were missing.

## Fix

The demultiplexer sets `MediaFrame.reports_loss`. Before such a frame, the session offers the log to a waiting publisher of the same bitstream, as it
does at its end. A takeover that would skip a picture starts at the next keyframe.

The first version lost the pictures anyway with a late backup: the old publisher saw the backup's first record in one reply and the earlier vacancy in
two others, and took the log back. A new epoch now invalidates the earlier replies' vacancy.

## Tests

`BackupPublisherTest.IntactBackupReplacesAPublisherThatLosesPictures` and `BufferedSessionTest.BackupDoesNotContinueAGopOfWhichTheLogLacksPictures`
failed before.

## Cost and alternatives

Without a backup, a loss delays frames by one round trip, at most every 2 s. If both publishers lose packets within one GOP, its rest is still lost.
