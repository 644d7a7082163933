# Encrypting SRT with a key that is stored hashed

SRT publishers put the stream key into the stream id, which the handshake sends unencrypted. The same key is valid for RTMPS, so one
SRT broadcast exposed a channel on every input.

## What libsrt protects

From the documentation and the source of 1.5.1, the version in Debian 12. None of the attacks was run.

| Fact | Source | Consequence |
| --- | --- | --- |
| The stream id is read before any key exists | `runAcceptHook` | It must hold no secret |
| The listener must have the passphrase itself, inside its listen callback | `access-control.md` | A stored hash is not enough |
| The passphrase is checked after that callback | `CUDTUnited::newConnection` | The session must not open in the callback, as it did. Anyone who had seen the stream id could otherwise fence the publisher |
| The caller alone picks the media key, and sends it wrapped. The listener adds no challenge | `processSrtMsg_KMREQ` | A recorded handshake can be replayed |
| Packets use AES-CTR without a tag, and 1.5.1 accepts unencrypted ones on an encrypted connection. 1.5.7 drops them | `CUDT::processData` | The passphrase gives secrecy, not integrity |

The last two cannot be fixed from outside the library, so the manual states them, and RTMPS stays the advice against an active attacker.

## Options

| Option | Why not |
| --- | --- |
| One passphrase for the cluster | Every broadcaster knows it, and the key would still be in the stream id |
| Store a passphrase per channel, or derive it from the stored hash | Every node has the whole directory. One stolen disk could publish to all 3,000 channels until each key was rotated, which hashing exists to prevent |
| Encrypt the key into the stream id with a cluster secret | Safe against a stolen disk alone, but it adds a secret to distribute and rotate, and its rotation changes every URL |
| **Mask the key with a pad derived from its own stored hash** | Chosen |

The idea is that of SCRAM's client proof. The stream id carries `KEY XOR SHA-256(label, SHA-256(KEY))`, and the passphrase is the key.
An observer lacks the hash, and a thief lacks the stream id; only both together give one channel's key. Each pad masks one value, since the
key determines it. Nothing new is stored, existing keys work, and `rotate-key` covers SRT as before. A broadcaster still has one secret.

## The gateway

The gateway parses every datagram from the Internet, so it does not get the hashes: it asks its node to unmask one stream id. The first
plan was a new `HELLO` field on the native port. That port is public, so it would have unmasked keys for any observer. The request uses
the gateway's standard output instead, which became a socket pair.

The listen callback blocks libsrt's only receiving thread, and the old code waited 10 or 100 ms and then admitted the caller optimistically. That
is impossible without the passphrase, and a 10 ms limit would refuse valid callers on a busy host. The node therefore always answers at once, with the
key or with "a lookup has begun". The gateway waits up to 1 s for that first answer, which a caller cannot prolong, and only briefly for a lookup.

## The default

`s=KEY` URLs are in use and documented, and refusing one protects nothing: the key has crossed the link by then. They keep working, but
`channel create` no longer prints them. `require_encrypted_ingest` refuses them, and closes the two unencrypted TCP ports, where it does protect the
key. The old advice, a firewall rule, cannot separate the two kinds of SRT. The switch is off by default because RTMPS needs a certificate from a
public authority, which a new cluster does not have.

## 0.3.0: the mask is replaced

The mask failed on its own terms: every node stores the hash, so one stolen disk and one recorded stream id gave the key itself, which
also works for RTMPS. It was also a construction that nobody had reviewed.

| Option | Disk alone | Recording alone | Both |
| --- | --- | --- | --- |
| The mask | Nothing | Replay over SRT | The stream key |
| A stored passphrase, and no secret in the stream id | Publishes to every channel | Replay over SRT | Publishes to every channel |
| **A stored passphrase, and a token in the stream id whose hash is stored** | Nothing | Replay over SRT | Publishes to that channel, with no key |

libsrt needs the passphrase in the clear, so the last row is the best available. Both values come from the key by HKDF instead of from
the random generator: the response to a creation stays a function of the key, so a retried request returns the same URL.

The gateway no longer has a key for its `HELLO`. At first it sent both values, which made them valid on the native port too, even where a firewall closes SRT. It now sends the
token and a secret that its node draws at each start, and keeps only in memory.

Publishing over SRT with a disk and a recording cannot be prevented. The caller picks a salt, and wraps the media key with PBKDF2 of the passphrase and that salt. A listener must
be able to compute the same for any salt, so whatever it holds lets it act as a caller; and the stream id, the only other input, is sent in the clear. Fetching the passphrase
at each handshake would put a controller on the media path. Encrypting it with the node's key helps only if the thief leaves the rest of the cabinet.

Channels of 0.2.0 have no passphrase, and none can be derived from a hash, so encrypted SRT needs one `rotate-key`.
