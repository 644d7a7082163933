# Viewers could multiply the work of the protocol thread

It was found by a model that reviewed the code, and was not measured.

**Cause.** Each value of `from` was a separate core request, which `answer_held_requests` revisits for every message, up to 65,536 of them. They caused up to 66 formatted and compressed playlists per name and segment.

**Fix.** `from` [no longer exists](bug-rewind-omits-retained.md). A name has one full playlist and one delta update. Long-held requests now differ only in the next two numbers, the part index and a few flags.

**Test.** `RequestCoalescerTest.ViewersCannotChooseTheStartOfARewindPlaylist`, seen failing with the fix reverted.

**Cost.** None.

**Remains.** Requests for distinct unknown names are each held until a barrier answers. `extract_part` copies and hashes a part for each core request, at most once a second per part and server thread.
