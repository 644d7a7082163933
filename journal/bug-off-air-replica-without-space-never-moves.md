# A channel whose replicas lacked space stayed refused

Found by a model that tested storage (`storage/off-air-replica-without-space-never-moves`).

## How it showed

Two replicas' disks had 70 MiB free while the channel was off air. The publisher got `overloaded` for 65 s, and no replica moved, although two other cabinets had 2 GiB free.

## Cause

A replica asked for a move only while it had a bitrate. That needs an open session, and none can open without space.

## Fix

An exhausted share suffices. The other conditions of a move stay: the node's demands have exceeded its disk for 12 s, one replica moves at a time, and the target has space for it.

## Test

`DiskReportTest.OffAirReplicaWithoutSpaceRequestsAMove`, which failed before the fix.

## Cost

A full node also moves channels that nobody tries to publish.
