# Sparse MPEG-TS timestamps misordered pictures if the SPS had no frame rate

Found by a model that tested clients; 0.3.0 has it too. At 60 fps with B-frames, a timestamp every 0.2 s and no `timing_info`, transcoded renditions showed `0-7 12-13 8 14 9 15`.

**Cause.** `TimestampGenerator` assumed 1/30 s for a picture without a duration, so derived times passed the next real one.

**Fix.** A picture with neither a timestamp nor a duration waits for the next timestamp, and the waiting pictures divide the interval evenly. At a jump, after 256 pictures and at the end, they take the last measured duration.

**Test.** `IrregularInputTest.SparseTimestampsGiveTheFrameRateIfTheSpsHasNone`, at 10 and 60 fps, failed before the fix. `video/sparse-timestamps-without-frame-rate` passes.

**Cost.** Only such streams are delayed, by one interval between timestamps (at most 0.7 s in valid MPEG-TS).

**Rejected.** Learning the rate without waiting would still misorder the pictures before the second timestamp.
