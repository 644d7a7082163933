# Audio drift made a backup look like another encoder

Found by a model that tested video. After 20 to 40 ms of audio drift, a switch to a backup with the same bitstream lost frames and added a discontinuity.

**Cause.** `Timeline::map_audio` absorbs up to 60 ms on each connection, but `FrameBuffer::compare_audio` searched only half a packet around the log's time.

**Fix.** `FrameBuffer::find_audio_drift` finds the nearest equal packet within 122 ms, and `Splicer` shifts the audio by that drift.

**Test.** `BackupPublisherTest.AudioDriftLosesAndRepeatsNothing` failed without the fix. `tests/bugs/video/audio-drift-defeats-backup.py` holds.

**Cost.** The backup's audio keeps the log's offset from the pictures. Untested: over several switches with drift in one direction, that offset may exceed the tolerance.
