# The player page did not play a broadcast of 3 s until its end

It was a lead from an earlier test. The page read "Off air", and showed no picture until `channel end` or the next session.

**Cause.** `initialLiveManifestSize: 3` makes hls.js wait for three segments of a live playlist.

**Fix.** Once the playlist has not advanced for 6 s, the page lowers that to 1. At the third segment it still joins again, for the complete variants.

**Test.** `test_page_plays_a_broadcast_of_two_segments_before_its_end`, seen failing before the fix.

**Cost.** If the broadcast then continues, its first seconds can play twice.
