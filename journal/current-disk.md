# Proving that a disk is current

## The problem

A rolled-back disk looks healthy, so every restart reconciled with both peers. With one cabinet lost for good, a SIGTERM
of a second replica therefore stalled the channel for good: 3 of 3 outside runs. `test_restart.py` times out on 0.2.0.

## Where the evidence lives

| Option | Result |
| --- | --- |
| A marker that a clean shutdown writes | It is rolled back with the disk, and SIGKILL writes none |
| A seal at a peer | The peer must delete it durably before the replica votes, so the restart needs that peer, and a crash leaves no seal |
| A file beside the data directory | Whoever restores the parent directory restores the evidence |
| systemd's `RuntimeDirectory` | Needs `RuntimeDirectoryPreserve`, a new key in every existing `node.toml`, and a second place for clusters without root |
| **`/dev/shm`, named by the user and the data directory's path** | No setting. A copy of the directory has no evidence. `PrivateDevices` keeps the host's `/dev/shm` (from systemd's manual; no systemd ran here) |

The cost is one 24-byte `pwrite` to tmpfs per sync, and a stamp of about 20 bytes per entry. I did not time either. A file
outlives its cluster until the next boot, so `cluster up` deletes those whose data directory is gone. Deleting them at `cluster down` would have
turned a stop and a partial start into a 60 s outage.

## What it says

I first wanted the file number and size of the last batch. That puts the rule in the I/O layer, where the simulator
would run an imitation. Stamps in the entries keep it in `protocol/`. Each later draft fixed a case that I found on paper:

| Draft | Fails when | Fix |
| --- | --- | --- |
| The index of the last synced entry, for equality | The process dies between the sync and the evidence, or the entry is trimmed | Any later entry counts |
| Any index at or above it | A copy holds entries 9 and 10 that were never answered. The next process writes its own 9 and answers it. The copy then matches | The stamp names the process |
| Process and index | An unproven process starts, syncs and restarts. Its evidence matches, although it never reconciled | A lineage id that only a proven process inherits. A channel's header names it only while the replica may vote |
| The same | An older file is missing. The file chain cannot tell that from a trim | Each stamp has the first index that the state needs. It is not in the evidence, because a trim can precede that write |

A proven replica keeps its incarnation, so the restart is a pause, which the protocol already tolerated. That also
handles stale evidence, which I had expected to need a mechanism. If the node runs on another host from a copy and then returns, the
process in between was unproven, so both peers know a higher incarnation and writers discard the old one's votes. Read barriers
at first carried no incarnations, so the stale replica and a lagging peer could confirm an old live edge until the next peer status.
One of 100,000 seeds (96195) produced that, and a playlist went backwards. A barrier now discards a superseded vote as a writer does.

## Evidence

- The model is safe with a rollback under surviving evidence (187,000 states) and with stale evidence (571,000). It finds a
  counterexample if the evidence omits records or promises, without the lineage, and for stale evidence without the incarnation check.
- With the defect `unchecked_evidence`, none of the first 400 ordinary seeds failed: both peers are usually up, and repair the replica before it
  matters. With `--second-failure`, 9 of 100 fail, one with two bodies for a segment. Random faults rarely line up, so the profile does it.
- On loopback, on a shared machine, one run each: a SIGTERM 5 s and 21 s after another replica's cabinet was lost stopped acknowledgements until 0.17 s
  and 0.16 s after the start command.
