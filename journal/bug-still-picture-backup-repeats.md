# With a still picture, a backup repeated 4 s

## Symptom

Found by a model that tested ingest. With a slate and live sound, the switch to a backup that was 0.3 s late saved 720 pictures instead of 600, and 4
s of sound twice.

## Cause

The digest covered only the pictures since the keyframe, and x264's GOPs of a still picture repeat every 4 s. The log's last picture had not reached
the backup, so the equal one of 4 s earlier was taken for it.

## Fix

`TakeoverPolicy` no longer searches for one picture at the switch. It keeps the time offset between its stream and the log, and checks it against
recent positions of the log, which now have a digest of the last audio packet too. With the offset, a late backup knows that it is late. If several
offsets match, it prefers the one that it already had, and then that of equal timestamps.

## Tests

`BackupPublisherTest.StillPictureRepeatsNothing` failed before. It has early and late backups, equal and shifted timestamps, and no sound.

## Cost and alternatives

5 more bytes in each frame's record. A backup with the same pictures but separately encoded sound now counts as another encoder. If pictures and sound
have both repeated since the backup connected, and its timestamps are shifted, nothing identifies the position: the switch can then lengthen or
shorten the repeating passage by whole periods.
