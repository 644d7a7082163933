# The decoder crash test raced the end of the other channels

Found by CI under AddressSanitizer, with up to 55% steal time. `test_decoder_crash_loses_no_picture_and_does_not_affect_another_channel` found no other channel's worker on the primary's node.

**Cause.** The test was wrong. The other broadcasts last 7 s, and the logs show that they went off air, 4.3 s after the crashing channel began, before its first transcoded segment had been fetched.

**Fix.** Their publishers hold back their last 15 frames until the crash. Every assertion is unchanged.
