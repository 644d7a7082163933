# A refused SRT caller took the channel off air

## Symptom

Found by a model that tested ingest. A caller with `s=KEY` and a passphrase was refused by libsrt, but the live publisher got `fenced`.

## Cause

The gateway used a `HELLO` to check the key inside the listen callback, before libsrt compares the encryption settings.

## Fix

The callback checks the key over the gateway's private socket, as it does a token. `HELLO` follows the handshake for both forms.

## Tests

`test_srt_caller_with_a_key_and_a_passphrase_replaces_nothing` fails on 0.3.0.

## Cost and alternatives

A refusal that only `HELLO` reveals, such as a draining node or full replicas, now closes the connection after the handshake, as for the token form.
