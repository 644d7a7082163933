# vmesh publish did not read its pipe while it reconnected

## Symptom

Found by a model that tested ingest. A 4 s outage lost 3 s of a live UDP feed, and the command exited 0.

## Cause

Reading waited for `READY`. That condition is meant for the SRT gateway, which must not start a demultiplexer for an unchecked key.

## Fix

A client that resends reads its input in every state.

## Tests

`test_publish_reads_its_pipe_while_no_node_answers` fails on 0.3.0.

## Cost and alternatives

Name resolution still blocks the reading thread, so a node that is given by a DNS name can delay the input while the resolver is unreachable (from
reading).
