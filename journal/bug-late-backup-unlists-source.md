# The switch to a late backup removes source from joins (partly fixed)

## Symptom

Found by a model that tested the fixes of ingest with real video. With a backup over 1 s late, a GOP was split in two segments, and joins omitted
`source` for 12 s, with advice about the keyframe interval.

## Cause

[The handover](bug-late-backup-loses-frames.md) ended the segment after 1 s, so the next one had no keyframe.

## Fix

It now waits 2.5 s, which leaves 1.5 s of P7's 4 s to list the segment.

## Tests

`BufferedSessionTest.BackupThatIs2SecondsLateSplitsNoSegment` failed before.

## Cost and alternatives

Still open for a later backup, and for a continued `vmesh publish` session: P7 forces the split there. No frame is lost. The next step is to mark that
one segment in `SegmentMedia`, so that `find_dependent_segment` gives the true cause, and to test whether players can switch around it.
