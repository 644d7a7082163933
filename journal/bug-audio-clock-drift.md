# A slow audio clock moved the sound away from the picture without bound

Found by a model that measured a flash against a tone in Chromium, with an audio clock 2% slower than its timestamps.

**Cause.** The first guess was the normalizer, but it holds every packet within 60 ms of its timestamp, by leaving a gap of just over 60 ms. `AudioTrack` filled that gap with the nearest whole number of silent frames,
and gave the next packet its own time. The remainder, up to half a frame, became part of the previous sample's duration. A browser ignores that and plays the samples back to back.
A constant drift makes every gap the same length, so the remainders have one sign and add up. Tests that compare timestamps cannot see this; only the number of samples shows it.

**Fix.** A packet within half a frame of the previous one's end starts there. The next gap is then measured from the true end of the samples, so the remainder is carried over.
The offset is at most 60 ms plus half a frame, for any duration. A fast clock was already bounded, since whole packets are dropped.

| Rejected | Why |
| --- | --- |
| Resampling | The audio would have to be decoded and encoded |
| Gaps of whole frames in the normalizer | The silence for a pause, and a native client's gaps, would keep the error |

**Test.** `H264EncoderTest.SampleCountFollowsTheTimestampsDespiteAnyNumberOfGapsAndOverlaps` counts samples over 200 gaps or overlaps of each of eight lengths.
In Chromium, with the 2% clock, the offset moved by 165 ms in 60 s before the fix. After it, the offset stayed between -5 and 61 ms. Each is one run.
