# Securing traffic inside the cluster

## Problem

Cabinets stand on untrusted links, and any of them can be stolen. Peers sent plain frames with a
checksum and named themselves; etcd and the admin API answered anyone. The fix could not cost the
two properties that the transport exists for: heartbeats that survive a 500 ms outage, and a stream
that resumes as soon as they return (`stream-redial.md`).

## Keys for heartbeats

These were compared on paper. Only the last was built.

| Option | Why not |
| --- | --- |
| One cluster-wide key | Any stolen node forges every node's heartbeats, and revocation means a new key everywhere |
| DTLS | A second handshake and session per pair, with its own retransmission timer that backs off during exactly the outages that matter |
| A key exported from the TLS session | The first plan. Each redial changes the key, and redials happen during outages. The client has the key one flight before the server, so a lost `Finished` blacks out heartbeats for a TCP timeout. Repairing that takes an acknowledgement, several live keys per peer and an eviction rule |
| **The sender draws a key, and announces it inside each TLS connection** | A redial announces the same key, so it has no effect on heartbeats at all. One key and one replay window per direction |

Two details close the gaps of a key that outlives connections:

- The announcement carries the sender's current counter. A restarted receiver has forgotten its
  window, and would otherwise accept every recorded heartbeat once more.
- A receiver that rebooted without closing its sockets lacks the key, and a sender with only
  heartbeats to send never writes to the dead connection. The receiver answers with the datagram's
  header, and the sender reconnects. That notice cannot be authenticated. It must repeat a random
  key id, so only someone on the path can forge it, who could reset the connection anyway, and
  heartbeats continue under the old key regardless.

Reading the code again found a third: a dead process's connection that finishes its handshake late
would replace its successor's key. The receiver now keeps only the connection accepted last.

## Handshakes

`HandshakeMeasurement` connects 70 peers at once. Per connection end it measured 2.75 ms of CPU
(load average above 100 on 32 cores), against a guess of 1 ms. On the core thread, the 70 connections
of a cabinet loss would have held heartbeats for about 190 ms, nearly all the slack that a 700 ms lease has
after a 500 ms outage. So the session is a state machine over byte strings, and its handshake steps
run on one extra thread. The core thread keeps 0.21 ms per end, TCP included. The admin port and the
HTTP client use the same code, instead of Asio's TLS stream, which computes on the caller's thread.

TLS adds a round trip to a new connection, and a standby's first lease request used to open one. Now
a datagram in either direction keeps the stream connected, and replicas send standbys their status
all the time. A takeover therefore needs no handshake, not even TCP's. The emulated link delay applies
to messages and not to handshakes, so runs with it understate the cost of a cold connection.

That 2.75 ms probably included P-384, from the host's default: see `fleet-scale.md`.

Session resumption was not built: it saves CPU but no round trip, and tickets would need their own
revocation check.

## Cost

Six nodes, four channels of 6 Mbit/s with the default bitrates and almost free encoders, no viewers.
CPU is the sum over all nodes per channel, in percent of a core. Runs alternate, on a machine with a
load average near 110.

| | Before | After |
| --- | --- | --- |
| CPU per channel | 18.2, 13.8, 14.8 | 19.2, 15.6, 16.5 |
| Of that, core threads | 13.3, 10.0, 10.7 | 14.9, 11.7, 12.3 |
| Idle node, resident MiB | 20.9, 20.5, 20.7 | 21.4, 21.5, 21.4 |
| Of that, anonymous | 3.0 | 3.2 |
| `vmesh demo`, worst delay after the cut, ms | 706, 628, 646 | 732, 658, 643 |

The demo row was measured while the load average fell from 1,200 to 250. Four earlier runs, during a
1,000-process test on the same machine (load average up to 1,500), gave 813 ms and a run that did not
finish in 60 s before, and 8,559 ms and 160 ms after. Both versions were starved, and the 8,559 ms run
already had 1,271 ms before the cut, but its cause was not established.

The default encoders cost 87% of a core per channel, so encryption adds under 2% to a channel. It uses
the VAES provider of `https-delivery.md`, one write encrypts at most 128 KiB, and the frame checksum
that TLS made redundant is gone. A connection end holds 26.5 KiB of heap, because buffers are
released between records and the authority's certificate is not sent. 70 peers with both lanes in both
directions are 7 MiB at most.

## etcd

etcd 3.4 gives full access to every certificate that its authority signed, so it gets its own
authority, and nodes are refused in the handshake. Members check a peer's source address against its
certificate but do not bind one, so a certificate for a loopback address also names 127.0.0.1.

## The admin port

Probes and metrics must stay plain HTTP on the same port, so the first byte selects the protocol. A
bearer token was rejected: a command such as `channel show` talks to nodes, and a stolen node would
collect the token. A client certificate gives the server nothing to reuse. Changes also require the
server to be a controller, so that a stolen node cannot hand out a false stream key. Routes are
protected unless added as public, so forgetting fails closed.

## Revocation

| Option | Assessment |
| --- | --- |
| Certificate revocation lists | Need the authority's key at the moment of the theft, and still a way to distribute them and to close live connections |
| A flag in the node's etcd record | Reuses the directory, but cannot be issued while etcd is down, does not cover administrators, and a controller that restarts without etcd forgets it |
| **A grow-only set on every process's disk** | Merges in any order, so it needs no consensus. Control messages carry its digest, and a controller answers a different one with its list |

The price is that a revocation cannot be undone, so the command refuses an unknown id without
`--unregistered`, and the caller's own id. Repair needed no code: a revoked node is silent, and
silent nodes are replaced.

## What remains

Nodes pass channel configurations to each other unsigned, and the log trusts its members. A stolen
node that is not yet revoked can therefore damage channels. Signed configurations would stop part of
that; the rest needs a Byzantine protocol.
