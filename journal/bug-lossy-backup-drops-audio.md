# A handover to a lossy backup dropped audio

Found by a model that tested video. When both SRT publishers lost a picture in one GOP, the audio up to the next keyframe was missing, with a discontinuity.

**Cause.** Hold frames do not advance `picture_time`, so the backup counted as late. The main publisher waited for it, and it began a new session at its next keyframe.

**Fix.** `TakeoverPolicy::is_late` uses `frame_time`. A publisher with the log's bitstream that lacks its last picture waits 1.2 s, so the log's publisher reclaims it first.

**Test.** `BackupPublisherTest.LossesOfBothPublishersInOneGopDropNoAudio`, and `tests/bugs/video/lossy-backup-drops-audio.py`. The unit test first failed with the fix too, because `read_log` skipped the audio of hold frames.

**Cost.** If the main publisher fails while the backup lacks its last picture, the takeover starts after 1.2 s instead of 0.6 s.
