# A continued session misorders B-frames in transcoded renditions (open)

Found by a model that tested the fixes of ingest with real video. After a 14 s stall, transcoded renditions showed `84 86 88 85 87 89`. `source` was right.

The timeout clears `awaits_picture`, so transcoders flush the pictures that wait for B-frames. [The continuation](bug-publish-exits-after-12s-outage.md) then delivers those B-frames.

No fix was built. Keeping `awaits_picture` would order them, but a session that is never continued would lose its last acknowledged pictures in those renditions.
The next step is to keep the flag, and flush the deferred pictures into a final segment when `timeout_epoch` is cleared; today a segment needs a frame.
The continuation stays, since without it the rest of the broadcast was lost.
