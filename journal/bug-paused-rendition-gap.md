# Can a paused rendition serve N + 2 and not N + 1?

A run at full size ended while collapsed, with six P4 reports. In each, a probe had fetched unlisted segments of a paused rendition by number, and lacked one or two between them.

**It can answer 503 for N + 1 and 200 for N + 2, but never 404.** Each number is fetched through the tree by itself, so one fetch can time out while the next succeeds. A 404 needs a confirmed
read barrier, or a live edge that proves the number to be outside the name, and within a name the saved numbers form an interval.

The reports came from the benchmark. Its gap fetcher moves a number that failed to the back of its queue, and goes on to the next. The run ended before the retry, and the checker counted a number without an answer as a gap.
This is from reading both programs; the run's history was not examined again.

`MediaResponderTest.DeniesNoUnlistedSegmentOfAPausedRendition` builds the case: nodes that have heard of neither the segments nor the pause, one stale replica, and lost replies for N + 1. They answer 503, 200 and 404
for N + 1, N + 2 and the first unsaved number, before and after a change of name, and serve N + 1 once replies pass.
