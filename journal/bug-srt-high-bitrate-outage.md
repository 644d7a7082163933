# SRT above 21 Mbit/s did not survive a 4 s outage

## Symptom

Found by a model that tested ingest. At 40 Mbit/s, the connection broke when the link returned after 3.5 s.

## Cause

libsrt breaks a connection whose sequence numbers jump beyond its receive buffer, by default 8,192 packets.

## Fix

The gateway sets `SRTO_FC` and `SRTO_RCVBUF` to 60,000 packets, which is its 6 s timeout at the limit of 100 Mbit/s.

## Tests

`test_srt_survives_an_outage_of_more_than_8192_packets` fails on 0.3.0.

## Cost and alternatives

A publisher that the node does not read can now hold about 90 MB in the gateway, instead of 12. The tester also saw a sender without `-re` stop after
8,192 packets; that was not run again, and live SRT has no backpressure that could pace it.
