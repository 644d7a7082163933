# Signed playback

Anybody who knew a channel's name could watch it. The goal was tokens at the join, revocation, and a safety promise (P31) that does not depend on a node's having heard in time,
at no more than 10% of the HTTPS viewers per core. The rules are in [the README](../src/protocol/delivery/access/README.md). Except where figures are given, only the chosen designs were built; the others were ruled out by the arguments and counts below.

All times are from a 32-core VM at a load of 50 to 280, so they are CPU times where possible.

## The limit

A viewer sends two requests per 2 s segment, and costs about 230 µs of CPU per request over HTTPS, so 10% is 23 µs a request.

| Check on each request | Cost | Verdict |
| --- | --- | --- |
| The JWT (ES256) | About 120 µs: a join with it costs 270 to 288 µs, and one without 125 to 162 | A third fewer viewers |
| An HMAC | 1.6 to 2.4 µs, and 0.3 µs for a lookup among a million revocations | Fits; 5% of a playlist request |
| The same, once per connection and policy | Parsing 64 hexadecimal digits, and one lookup of the policy | Chosen |

## Where a viewer is checked

The viewer threads share one core request among many viewers, cache segments for a second, and answer steering from a snapshot. Each of those is a way around a check.

| Option | Problem |
| --- | --- |
| In the delivery core | It sees one request per stream, not per viewer. Keying requests by session would end the sharing |
| On arrival, from a table of policies in each thread | A request is held for up to 6 s, and the segment that answers it may need a later policy. The table would have every signed channel in every thread |
| **Each response carries its policy, and the thread applies it just before sending** | A refused viewer would cause work in the core. So threads remember the current policies, and the core answers an unchecked request with a challenge |

A new kind of response is thus protected without any code of its own. The redirect of a renamed rendition and the refusals on viewer threads were added beside this work, and needed none. Steering from the snapshot is the one exception, since it has no core response.

The session is in the path. In a query, every media playlist would have to be rewritten per viewer, since players do not copy a query to segments.

## How a segment gets its version

| Option | Problem |
| --- | --- |
| The configuration version in each message's envelope | It changes with every repair, so public channels would wait for a configuration during failovers. A replica that restarts forgets it |
| The assembling replica's own version | The third replica has not heard, and lists the segment all the same |
| The primary's own version | It may have heard nothing. Requiring it to confirm would make a revocation wait for a lease |
| Replicas refuse a record with an old version | The third replica may already hold it, so the log would stall |
| **Acknowledgements carry the version into the commit record** | None found. The commit record exists already, and follows a quorum's acknowledgements |

It adds no message and no round trip, and no byte to a channel that was always public. A key's deletion concerns every channel, so the keys have a version of their own; writing 200,000 channel records was not an option.

The simulator's checker is stricter than the promise: no segment with a frame from after the confirmation, without the 5 s. With the defect `stale_policy`, 7 of 100 signed seeds fail it.
The envelope brings a new configuration to a subscribed node within a round trip, so a revocation rarely shows the defect: six of the seven were of viewers whose key was not the permanent one.
`tests/log/policy_version_test.cc` therefore scripts the replica that has not heard.

### The delay under continuous revocations

Each segment then needs a version that has only just been written. On 12 nodes over loopback, 16 revocations a second delayed a blocking reload by 8 to 11 ms at the median, and 11 to 16 ms at the 90th percentile (108 reloads, two runs).
The machine has no netem, so real round trips were not measured; expect one for each tier of the tree, or 100 ms where a node asks before its source knows.

To remove that retry, a source remembered who had asked too early, and passed the configuration on. It gained nothing that could be measured, and was not kept:

| Time for which a response is withheld; 40 simulated seeds of 18 nodes, with faults | Count | Median, ms | 75th percentile | 90th |
| --- | --- | --- | --- | --- |
| Retries alone | 2,693 | 21 | 120 | 334 |
| With the configuration passed on | 2,477 | 25 | 131 | 451 |

## How revocations are stored

A service with a million subscribers and 5% monthly churn revokes 50,000 viewers a month. Sessions do not expire, so neither do revocations.

| Option | Bytes to each node per revocation, at 100,000 | Problem |
| --- | --- | --- |
| The list in the channel's record | 800,000 | |
| One etcd key per revocation | About 50 | A key each, which is never deleted. A count cannot tell two histories of etcd apart, so a node cannot know that it has all of a version |
| **Up to 127 in the record, and immutable pages of 128 in a hash chain** | About 500, and the rest of the record | A second kind of record to save, upload and back up |

The record then names the exact set, and pages need no order or merge. Pages are cut only from digests that the stored record already has. An earlier plan cut them from the pending requests, which would have left a page of garbage for each lost compare-and-swap.

| Measured | |
| --- | --- |
| One client, 1,000 ids a request | 100,000 in 15 s; 1,000,000 in 152 s |
| 600 concurrent requests at three controllers (`playback_test.cc`) | Fewer than 10 writes of the record |
| A node's index of a million | 68 to 75 ms at the channel's first request; 1 to 7 ms for each further page |

One mistake: the index first walked the whole chain for a missing page at each change, which took 4 ms at a million.

The simulator's backend also exposed an older fault. A controller repeated each unanswered sync request every 250 ms, on a reliable stream. With 75 to 85% loss on its link, the copies queued for 2 s in front of its answer to a node's report,
the node stayed with it for too long, and was marked down (one of 600 `degraded_link` seeds). Repetitions to one node now back off from 0.5 to 4 s.

## The library

Debian's cpp-jwt and libjwt take the key as PEM text with each verification. cjose keeps a parsed key, and is the library of mod_auth_openidc.
It imports `alg: none`, and accepts an ECDSA signature of any length, so both are checked before it is called. It also leaves errors in OpenSSL's queue, which TLS sessions on that thread would read as their own.

## Cost

`unshare -n tools/signed_benchmark.py https playlist join`, with 100,000 other viewers revoked, and the node on one core. The load generator, on two busy cores, kept it 30 to 50% busy.

| Run | Signed | Public | Ratio of medians |
| --- | --- | --- | --- |
| HTTPS viewers per core, 5 pairs | 4,493 to 5,195 | 3,834 to 4,807 | 1.05 |
| The same again | 3,884 to 4,871 | 4,012 to 5,095 | 0.92 |
| 14 pairs, in alternating order | 3,785 to 4,475 | 3,896 to 4,835 | 0.96 |
| Playlist requests per CPU second, twice 5 pairs | 33,156 to 43,429 | 33,237 to 49,440 | 0.94, 0.96 |

The playlist figure is 1 to 2 µs a request, which would be under 1% of a viewer. The spread of the first three rows is the host's.

| A join on a new connection; three runs | CPU of the node, µs |
| --- | --- |
| Public | 125 to 162 |
| RS256; ES256 | 220 to 238; 270 to 288 |
| A forged ES256 signature; a malformed token | 225 to 240; 100 to 142 |

A bad token costs less than a good one, and ends its connection. A budget for verifications was rejected: it cannot tell the two apart beforehand, so a flood would use it up for everybody. New connections already have a bounded share of each thread.

## Rollback

Release 0.4.0 keeps unknown fields and ignores them, so it would serve a signed channel to anybody. No protocol level can stop it, since it knows none. It does refuse a directory file of a later format, so that format is used exactly while a channel is restricted.

## What stands in the way

- A session's URL can be shared. Limiting the viewers of one `viewer_id` needs state across nodes.
- A node's disk has the session secrets. After its theft, replace the playback keys.
- The first index of a million revocations stalls the delivery core for 70 ms.
- Every node holds every channel's revocations, which is why the cluster's limit is 4,000,000.
- One signed channel without a quorum keeps a key's deletion from being confirmed.
- Under overload a token is verified before its join is refused, so that bad tokens cannot use up the admissions.
