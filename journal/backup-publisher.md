# Outages and backups for senders that never resend

## Problem

ffmpeg and OBS neither resend nor change node. In 0.2.0 a lost lease closed their connection, so a 1 s outage ended the broadcast (7 of 7),
and a lost ingest cabinet cost over 600 frames. Two encoders on one key evicted each other.

## One claim for both

A session that resumes after an outage and a backup that takes over need the same thing: the log, provided that nobody has written it
since they looked. Options:

| Option | Verdict |
| --- | --- |
| Resume with the next attempt number, as a native client does | It preempts. A node that returns from an outage would depose a newer publisher that has its grant but no record yet |
| A claim without preemption | Enough to resume. A backup could never replace a frozen encoder, whose node keeps renewing |
| The replicas decide that the log has stalled for 600 ms | They cannot know whether the backup has anything newer. Two encoders at 1 fps, or a pause of the common source, would switch back and forth |
| **The waiting node polls the tail, decides, and claims on the condition that the tail is unchanged** | Chosen |

The condition has a second half: a live lease with an epoch above the tail's is not preempted, since its first record is in flight. The claim
only restricts when a replica grants an epoch, so the fencing argument and the Spin model are unchanged.

The stall is measured over the backup's own arrivals, not on its clock. A backup that is behind the main would then still see "600 ms of frames and
no progress" for frames that the log already has, so it remembers the digests that it saw in the log, and an arrival of one counts as progress.

## Continuing the bitstream

Comparing whole frames was the first idea. It works only for two RTMP connections that began at the same picture: times start at 0 per
connection, and MPEG-TS delivers audio in other groups than FLV. The position is therefore a digest chained over the pictures since the keyframe, and the end
of the audio. The backup shifts its times to the log's, drops or carries over audio packets, and removes the rounding of milliseconds by aligning
to the log's packet grid. It also keeps the log's AudioSpecificConfig, because ADTS lacks the extension that FLV has, which would be a discontinuity.

The takeover uses a new session id with continuing frame indexes. With the same id, two nodes would both see "my session" and resume against each other.

A main publisher that disconnects used to end its session, which cuts the segment. It now asks the replicas whether someone waits, for one round trip,
and releases the lease instead. It ends the session itself if nobody has taken over after 1 s.

An independent encoder's next keyframe is up to a GOP away, 8.3 s with the default of OBS. Its previous keyframe is available at once, but repeats
content and adds that much delay. The node waits 1.5 s for the next one, so a 2 s GOP repeats at most 0.5 s.

## Results

`tools/video/measure_backup_switch.py`: one ffmpeg `tee`, 1080p30 at 6 Mbit/s, the node on air paused 20 times for 3 s at phases spread over a
segment. Loopback, three cores of a shared machine, so it is not the reference network.

| Run | Frames, of 6,000 | Different frames | Largest added segment delay | With one output dead for 40 s |
| --- | --- | --- | --- | --- |
| clang -O1, beside another test that overloaded the encoders | 6,000 | 0 | About 0.6 s | About 0.2 s |
| g++ -O2 | 6,000 | 0 | 0.57 s | 0.12 s |
| g++ -O2 | 6,000 | 0 | 0.58 s | 0.17 s |

Only a switch in the last 0.6 s of a segment delays it. 0.2.0 has no backup to compare with.

The scripted cluster ran 1,500 seeds of 8 random outages each, of any nodes and of either sender, with no lost or repeated picture or audio packet. The test keeps 12.

Rereading found one hole that no test had: a waiting RTMP publisher disconnects right after its `END`, and then discarded the last frames that a main
publisher, lost 200 ms earlier, had missed.

## Not done

A waiting publisher of another bitstream needs an IDR frame; a recovery point would show broken leading pictures. An SRT main that loses packets keeps the
log advancing with its audio, so an intact backup does not replace it.
