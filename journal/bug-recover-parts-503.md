# After `channel recover`, listed parts answered 503

It was found by a model that tested delivery. Their segments were served.

**Cause.** An archive has no live edge. Without one, a part request waited for a read barrier, which no replica of an archive answers.

**Fix.** Without a live edge, a part takes its segment's path: the cache, or a fetch beside the barrier. That also serves the parts of saved segments while a channel has no quorum.

**Test.** `PlaylistNamesTest.ArchiveServesSegmentsAndPartsOfItsLastReplica`, seen failing before the fix.

**Cost.** A node's first request for an open part sends one fetch that is refused.
