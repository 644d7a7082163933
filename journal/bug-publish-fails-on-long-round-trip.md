# vmesh publish never connected over a long round trip

## Symptom

Found by a model that followed up earlier testers' leads. With TLS and a round trip of 320 ms, 48 attempts timed out.

## Cause

The TCP and TLS handshakes shared one timeout of 600 ms, which never grew.

## Fix

Each handshake and the first message have their own timeout. It doubles after three unanswered attempts, up to 2.4 s, and an answer sets it to twice
the slowest step, or 600 ms. The 2 s for `READY` start at the first message.

## Tests

`test_publish_raises_its_timeout_for_a_distant_node` fails on 0.3.0.

## Cost and alternatives

After a long outage of the client's uplink, the attempt in progress can take 2.4 s instead of 0.6 s. A failover from one silent node takes as long as
before.
