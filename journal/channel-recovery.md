# Recovery that loses as little as possible

## The problem

`channel recover` is for a channel that has lost two replicas. It gave the channel a new id and generation, and every node
drops the data of an id that its directory no longer lists. So one mistyped name deleted ten minutes of a healthy channel,
and even a justified recovery deleted the survivor's copy, the only one left. Both were known, and written in the manual as
limits. A third loss was found by reading `leave_joint_phase`: at three entries, `retiring_replicas` evicted the oldest.

## When to refuse

| Option | Why not |
| --- | --- |
| Check in the command, with `channel show` | The admin API stays unguarded |
| Use the reports that the controller has | Only the shard's owner has them, and any controller takes the request |
| Refuse if two replicas' nodes are up | Two wiped disks are up, and are the main case |
| Refuse if two replicas are intact | One lost node and one restarted node leave two intact disks, and a channel that stalls for good |

The controller therefore asks the three replicas for 2 s. It refuses if two are active, or if all three answer and two are
intact, which is a cluster that is just restarting. Silence counts only if the store has the node marked down: the first
draft would have let a controller that was itself cut off recover a healthy channel.

The first draft also refused at once, from cached reports. Those live for 3 s, so a replica that had just been wiped still
looked active. The decision now always follows the query.

## Keeping the survivor's segments

- **Seed the new generation from the survivor.** Its log may lack committed records, so the segment after its tail may exist
  in another version. Numbers must jump anyway, and copying only the archive needs a second backfill path.
- **A second record in etcd for the old id.** Two keys are not written atomically here, and a node that sees the new
  generation first deletes its files.
- **Chosen: the new configuration lists the old generation**, and `Directory` expands it into a channel of its own,
  `NAME@GENERATION`, that has only retiring replicas. Retiring replicas already keep segments, answer fetches and never
  vote, and relays already fetch from them. The replica code did not change. Delivery picks the archive from the segment
  number.

The newest segments of an archive never leave a playlist, so they never expire by themselves. The controller drops the archive
after `archive_retention`.

## The session that was live

An independent history check found that the new generation did not know the old session. A broadcaster that was still
reconnecting got `READY 0`, and a client that obeys `READY` then published the same frame indexes twice (P21).

- **Refuse every unseen session whose attempt is above 1.** A new session's first attempt can fail too.
- **Chosen: the survivor reports its last session**, the archived generation lists it, and ingest answers `session_closed`. Reports
  carry it only while a replica has no live writer, so a healthy channel's report is unchanged. With no survivor, nobody knows
  the session, and the protocol tells the client to treat a `READY` below its last `ACK` as the end.

## Retiring replicas

The cap of three bounded the record. But four replacements without a finished backfill are exactly the case in which the
oldest member may hold the only copy. Blocking the fourth replacement would instead leave new data with two copies. The cap is
gone: a node appears at most once, and one finished backfill clears the list.
