# A node that missed a re-creation answered 404 for listed parts

It was found by a model that tested client histories. The old channel had no parts, and the node was cut off.

**Cause.** `decide_segment` checked the codec and `low_latency` of its own directory before any barrier. So did requests for initialization segments.

**Fix.** A number of a later generation gets 404 only after a barrier. So does an initialization segment of a channel that is not H.264.

**Test.** `PlaylistNamesTest.MediaOfALaterGenerationIsUnknownOnlyAfterABarrier`, seen failing without the fix.

**Cost.** None.
