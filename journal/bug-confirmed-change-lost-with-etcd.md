# A confirmed change was lost with etcd in a power loss

It came from the journal (K1). Nodes saved their directories every 0.5 to 30 s, so for that long only etcd had a confirmed creation, rotation or deletion on disk.

## Cause

The controller answered once etcd had committed. `SaveDirectory` had no completion.

## Fix

Before a 200, `ChangeSync` sends the record to random nodes in three cabinets, and waits until two cabinets have synced it. It asks others every 250 ms. Requests that arrive during a save share the next one.
A node answers only in its own era, and not during an upload, whose pages would lack the change.

## Test

`ConfirmedChangeSurvivesPowerLossThatAlsoTakesStore` and `ConfirmsNoChangeThatOnlyOneCabinetHasSynced` failed before the fix.

## Cost

Each change takes one more round trip, and a write of the whole directory on three nodes. With fewer than two cabinets that can write, it gets 503, although etcd has it. That first included [full disks](bug-delete-fails-with-full-disks.md). The delay was not measured.

## Mistakes on the way

The first build passed the unit tests and the simulator, and no real cluster could create a channel: the transport lets a node send only listed kinds of control message. `TestCluster` now applies that list.
