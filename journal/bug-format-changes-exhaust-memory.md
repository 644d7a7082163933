# One publisher's format changes exhausted the replicas' memory

Found by a model that tested [the larger history](bug-history-limit-shortens-rewind.md), whose first version caused it.

**How it showed.** A channel with a day's retention got 40 fps video whose size changed at every frame. Replicas took up to 1,460 MiB instead of 39, and another channel's playlist 2.5 s.

**Cause.** The history's limit rose with the retention, to 256 KiB. Each format change made a segment, and each segment a notice with the whole history, 40 times a second.

**Fix.** The limit grows with the listed duration, which, unlike the retention, has to be earned in real time.

**Tests.** `ingest/format_changes_exhaust_memory` showed it, and `SegmentHistoryTest` bounds the size.

**Cost.** Such input shortens its own channel's rewind.
