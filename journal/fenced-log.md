# The fenced log

## Problem

Five logs per channel (frames and four renditions) each need one writer, a fence against the previous
one, and recovery of a tail that may or may not have been committed. The brief's failure is a cut-off
primary that produces a second segment 1841. Everything here was decided on paper before any code ran;
the numbers that tested it are in `baseline.md` and `simulator.md`.

## Every record carries the whole state

Options:

1. Records are deltas, and a replica folds them into a state. Truncation then has to undo, and trimming
   needs a snapshot format.
2. Every record carries the state after it: about 25 bytes for a frame, about 150 for a chunk.

We chose 2. A grant returns the last record's header, and that is the whole recovery: no read phase, no
snapshot. At 25 KB frames the overhead is 0.1%. The one large item, the table of closed sessions (up to 64
entries), changes only when a new session takes the lease, so it lives in the epoch-start record.

The playlist window was first planned inside the checkpoint too. That failed on paper: the window needs
each segment's digest, and a primary that takes over inside a segment does not have the earlier chunks.
XXH3's state is 576 bytes and not portable, and SHA-256 is 35 times slower. So replicas derive the window
and the digest from committed records (`SegmentAssembler`), and it is still a pure function of the log.

## Who repairs a lagging replica

Options:

1. The writer does, as a Raft leader would. But our writer has no log: after a takeover it would first
   download the tail from one replica and upload it to another, and it would have to keep history for a
   replica that is down.
2. Replicas copy from each other.

We chose 2, with one rule: a replica may copy from any peer whose last position (epoch, index) is greater
than its own. Such a log holds every record that this replica helped to commit, so truncating is safe, even
halfway through a copy. The same code then serves four cases: the second replica during a takeover, a
replica after a partition, restart reconciliation, and a new member. The writer keeps only its uncommitted
records.

Two details came from thinking through round trips of 50 ms, where a frame is sent every 33 ms:

- A copying replica never meets the writer's stream, because new records arrive while each copy is in
  flight. Replicas therefore keep up to 32 early records.
- Retransmitting on a timer either recovers late (with backoff) or floods a slow link (without). The writer
  sends an empty probe behind the records on the ordered stream, and retransmits only when the replica says
  that something is missing. A round number keeps old answers from triggering it twice.

## Log and archive are separate

Options:

1. The write-ahead log is the only store, and a segment is a list of extents. Writes 1.5 bytes per byte
   retained. But a restart must verify 3 GB, history and the live tail share one index space, and the replica
   needs asynchronous reads inside the protocol.
2. The log is seconds long and wholly in memory. A committed segment becomes an immutable file with its
   digest, and the log is trimmed behind it. Writes about 2.5 bytes per byte retained (frames 6, chunks
   11.25, files 11.25 Mbit/s, for 11.25 retained).

We chose 2. A segment file is right wherever it comes from, so backfill and corruption repair are one
loop that compares ranges of numbers, outside the consensus protocol. A failed sync is also simple: memory
has the whole state, so the node writes it to a new file and never trusts the old one.

Rotating the write-ahead log by copying all live records would have written a burst of about 15 MB in front of
acknowledgements. The snapshot instead waits 3 s after the rotation, when live logs have trimmed everything
from the old file, and repeats only headers and the few records of idle logs.

## Incarnations

A first draft used a counter and a separate per-process token. With three replicas restarting together, B
could learn A's new count from C before A's own request arrived, and would refuse it as a repeat. The count
now has 32 random low bits, so equality means the same process and no token is needed.

Two empty disks are refused explicitly. Reconciling with both peers is not enough: if A and B are wiped,
they would adopt C's log, which may lack a segment that viewers have seen. Each disk has an `intact` flag,
and a majority must have it. A new channel has three empty disks, so the configuration's `initialized` flag
tells the two cases apart.

## Leaving the joint phase

The general rule needs a controller to collect tails from a majority of the old set, and then to poll the
new set. For a change of one node it collapses: the new member reconciles with the two remaining members,
which are a majority of the old set, and which adopt the joint number before they answer. Once the new
member is active, a majority of the new set holds every log. The controller waits for one flag.

## Leases

- A holder that cannot renew is first suspended, and releases 100 ms later. Giving up at once would move a
  transcoder after a 500 ms outage at a 50 ms round trip (600 + 2 x 50 ms is past the lease), although no
  replica saw the lease expire. Never giving up would leave a holder with a dead inbound link renewing until
  the 1.5 s progress timeout.
- Vacancy notices double as probe answers, so a standby's takeover is one request and one grant.
- Heartbeat replies carry the frame log's commit index. Primaries thus hear from all three replicas with no
  extra message, and notice a dead frame source without a timeout on silence.
- A candidate that wins one grant and then fails leaves that replica fenced against the healthy holder, which
  would run on two copies for ever. The holder therefore replaces its own lease when it sees a higher promise.

## Deleting a channel

Continuing the old counter needs a quorum of the old replicas at creation time, and forbidding the name is
unfriendly. Each generation of a name instead starts its segment numbers and epochs at generation x 10^9.
The operator's recovery after two lost replicas is the same step.
