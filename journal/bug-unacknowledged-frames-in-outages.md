# Unacknowledged frames that outages still cost

Three limits from earlier entries were examined by reading, not run again, and not changed. None loses an acknowledged frame.

| Limit | Why it stays |
| --- | --- |
| `channel end` drops the buffer of a publisher whose node is cut off ([channel-end.md](channel-end.md)) | [Since fixed](bug-end-in-outage-drops-frames.md), by waiting for the session's timeout |
| A 4 s outage stalls RTMP for 7 to 10 s ([promise-check.md](promise-check.md)) | The sender's TCP backs off, and the frames are in its kernel. A backup in another cabinet avoids the stall |
| A power loss of all cabinets lost 6.5 s despite a backup | No node ran to receive those frames, and RTMP senders do not resend |
