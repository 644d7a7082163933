# Each retried session got a new 120 s burst

## Symptom

Found by a model that tested ingest. Synthetic sessions with `attempt` 2 had 2,000 s of media acknowledged in 5 s.

## Cause

`get_initial_lead` gave a retried session the whole backlog, whatever the previous session had just used.

## Fix

Its backlog is the time by which the channel is behind its schedule, as for a resumed session.

## Tests

`PacerTest.RetriedSessionsShareOneBacklog` failed before.

## Cost and alternatives

A retried session that replaces a live one has only the 10 s lead.
