# The page stayed on "Ended", and missed the next broadcast

It was found by a model that tested the page in Chromium. It happened after 4 of 13 ends. A paused or rewound viewer got no **Go live**, and the page stayed ended after a re-creation.

**Cause.** `awaitNextBroadcast` asked the join only if `video.ended`, but Chromium can stop up to 0.2 s early without setting it. A re-created channel also [had the same names](bug-ended-playlist-reopens.md).

**Fix.** The page always asks, and changes node if a join fails. It joins the next broadcast once playback is within 0.5 s of the end, or has stopped by itself. Until then it offers **Go live**.

**Test.** `test_page_follows_broadcasts_without_an_ended_event`, seen failing before the fix. It forces `ended` to false, since the real trigger depends on the last samples.

**Cost.** A paused page sends a join every 2 to 8 s until the next broadcast.

With ffmpeg and unchanged Chromium, the page followed all of 16 ends, at eight points of a segment, with and without parts. In 4 of the 8 with parts, the video stopped 0.3 to 0.4 s early without `ended`.
