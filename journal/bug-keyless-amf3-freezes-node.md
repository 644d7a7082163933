# RTMP clients without a key froze a node

Found by a model that tested ingest. 250 connections each completed a 64 KiB command with 65,000 AMF3 nulls. Another channel's playlist took 5 s, and its lease moved.

## Cause

The server bounded the bytes of one read, but a message's last byte starts the parsing of all of it, and the cost follows values, not bytes.
Every ready connection was also served before any other handler ran, so per-connection costs added up.

## Fix

A command has at most 1,024 values or member names, and at most 128 messages precede publishing. Independently of any parser's limits, `IngestServer` now serves
connections from two round-robin queues, one for those that have sent no message yet. A connection yields after 1 ms, and a queue after 2 ms.

## Test

`RtmpTranslatorTest.RefusesInputWhoseObjectCountExceedsALimit` and `IngestServerSchedulingTest.OtherHandlersRunBetweenExpensiveMessages` failed before the fix.

## Cost

One more posted handler per read, and a clock read per message. Not measured.

## Alternatives, mistakes and what remains

A budget per connection alone was rejected: 256 connections of 1 ms each still block the thread for 256 ms. The budget is time, not a count, because a message's cost
includes the session's work. One message is still indivisible, and clients with a key share their port's queue equally.
