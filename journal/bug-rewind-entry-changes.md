# A rewind playlist changed entries that it still listed

It was found by a model that tested delivery. A segment lost its date tag after 12 s, and dates differed by 1 ms between updates.

**Cause.** Entries of the window each had their own date. In the history, only the first of a span has one, and the others are computed.

**Fix.** The window is appended to a copy of the history before formatting, so an entry has its final tags from the start.

**Test.** `RewindPlaylistTest.OnlyAppendsLinesWhileNothingExpires`, seen failing before the fix.

**Cost.** Dates can differ from the live playlist's by 2 ms. An entry still gains the date and map tags when it becomes the first.

**Rejected.** A date on every entry would nearly triple a playlist of 24 hours.
