# Shedding encoders by priority

## Problem

Each node shed by itself, and by audience. A match behind a CDN counts as one viewer, so it lost its 720p before a creator with three. Nothing bounded how many broadcasts started at once, and a takeover went to the first standby whatever its load.

## Decision

`RenditionScheduler` replaces `CpuGovernor`. It pauses the lowest `priority` first, and only for encoder load. The lowest rendition of a ladder stays. `CoreReservations` charges a rendition when its lease is granted, before it has used any CPU, and `BroadcastAdmission` refuses a broadcast whose lowest rendition has no reservation. The [module's README](../src/protocol/transcode/README.md) has the rules.

Delivery threads run at nice +8 and encoders at +3, so viewers' load takes little CPU from an encoder.

## Finding a busy standby

A standby that encodes nothing has no measurement of its capacity.

| Option | Result |
| --- | --- |
| Read `/proc/stat` | Rejected. It counts idle-class work that an encoder would preempt, and misses a cgroup quota |
| Spin for 15 ms at the encoders' priority, and compare CPU time with wall time | Chosen. `takeover_overloads_standby` passes with its limits unchanged |

## What failed

`scenarios/overload_encoder_cpu.json`, one run each, on three cores of a machine at a load average of about 85:

| Version | Lease moves outside the cabinet loss | Renditions return in |
| --- | --- | --- |
| Before | 59 | not measured |
| A rendition displaces any with fewer viewers | 89 | 11.8 s |
| A node also resumes its own paused renditions before it offers cores | 73 | 18.5 s |
| Displacement at equal priority needs twice the viewers plus 10, and ended sessions wait for free cores | 2 | 8.5 s |

Audiences of one to three viewers displaced each other in a cycle. In the third version, about 60 ended sessions also encoded their backlogs at once, and live renditions stalled for 5 to 7 s.

In that version of the scenario the lowest renditions fill only 51% of the cores. In a variant whose late broadcasts each have one rendition of 0.18 cores, 5 of 30 late broadcasts were admitted and ran to their end, and 1,129 starts were refused. The audience stayed at 99.99% with 0.01% rebuffering, and peer packets reached 122%. Its two moves took paused renditions to the restored node.

## Limits

- The scenario now has lowest renditions that do not all fit, and still fails. In one run, 541 starts were refused, all 21 admitted broadcasts ran to their end, nothing rebuffered, and renditions returned in 5.6 s. But four leases moved for encoder load, against a limit of none, one of which counts as a violation of P24, and peer packets reached 136%, against 110%.
- At equal priority a new broadcast's lowest rendition displaces the upper renditions of those on air. Their viewers got 68% of the bitrate in that run.
- The controller does not move a rendition that needs more than 60% of a node's cores.
