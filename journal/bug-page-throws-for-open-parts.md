# The page threw an exception for each open part

It was found by a model that tested the page in Chromium. On a low-latency channel, `new URL` failed three times a second.

**Cause.** `handleSegment` took an origin from the segment's URL, which an open segment lacks. hls.js catches a listener's exception, so no test saw it.

**Fix.** An empty URL is skipped.

**Test.** `test_page_shows_parts_in_order_through_a_failover` counts empty URLs, and was seen failing before the fix.

**Cost.** None.
