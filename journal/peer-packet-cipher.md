# Packets sealed with exported keys

Reverses one choice of [link-transport.md](link-transport.md), which kept DTLS records to avoid a cipher layer of our own.

## Problem

A relay's profile had 23% in libcrypto, 5% in libssl, and 2.8% in `strcmp`, which is OpenSSL 3 looking up a parameter by name for each record. OpenSSL 3.0 has no VAES code,
and DTLS 1.2 cannot use the provider that accelerates HTTPS. Each packet was copied three more times on its way through the BIO.
The replay window of 64 packets is fixed, and an association kept its whole `SSL` object: 77 KiB at each end.

## Options

| Option | Cost per 1,200 bytes | Verdict |
| --- | --- | --- |
| DTLS records | 0.9 to 1.0 s/GB in each direction (`openssl speed`), plus libssl | Too slow: 2 s/GB of a goal of 2.5 |
| Add DTLS 1.2's cipher interface to the provider | Not built | Keeps libssl, the parameter lookups, the copies and the window |
| Exported keys, and one call of intel-ipsec-mb per packet | 0.24 to 0.34 s/GB for both directions together, from profiles of a relay on a busy host | Chosen |

## The layer

It copies known designs instead of inventing one. The keys come from the exporter of RFC 5705, as in DTLS-SRTP, and only with the extended master secret.
Each direction has its own key and initialization vector, so a reflected packet fails. The nonce is the vector XOR a counter, as in TLS 1.3.
The counter belongs to the cipher and not to the link, whose numbers outlive keys. The prefix is associated data. The window advances only for an authentic packet.
A session hands out its cipher once, because a second one would repeat nonces. Key updates remain new handshakes, after 2^23 packets.

A host without VAES uses OpenSSL's EVP interface. `PacketCipherTest` opens the packets of each backend with each other one.

The client frees its `SSL` object at the end of the handshake. The server frees its own at the first authentic packet, since it must repeat its last flight until then.

| Per association end (`net_test`, `HandshakeMeasurement`, one run each) | 0.4.0 | Now |
| --- | --- | --- |
| Heap, KiB | 76.9 | 13.8 |
| CPU time of the handshake, ms | 1.57 | 1.66 |
| Overhead per packet, bytes | 47 | 30 |

## A wrong guess

The manual blamed the replay window for a limit of 60 Mbit/s under 10 ms of reordering. The link's test path, which has no cipher at all, reaches 65 to 67 Mbit/s there,
before and after. So the wider window removes one limit, and another lies in the link: probably the 16 ranges of an acknowledgement. I did not trace it.

## Not built

Decrypting straight into the reassembly buffer needs the shard's header before the tag is verified. It would save one copy inside the first-level cache. The cost of that copy is
the first touch of its destination, which would remain.
