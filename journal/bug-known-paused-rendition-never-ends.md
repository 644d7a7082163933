# A rendition that was paused at `channel end` never ended

It came from the journal. Its playlist answered 503 `rendition_shed` permanently.

**Cause.** A rename after a pause kept no playlist of the old name.

**Fix.** That playlist is kept, marked as paused. It answers 503 until its broadcast ends, so that players change rendition, and then has `EXT-X-ENDLIST`. A primary that `channel end` waits for skips to the live edge after a pause of 8 s, which needs no cores.

**Test.** `PlaylistLifetimeTest.NameFromBeforeALongPauseEndsWithTheBroadcast`, seen failing before the fix.

**Cost.** Each long pause adds one playlist to the live edge.
