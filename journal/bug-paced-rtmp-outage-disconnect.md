# A paused publisher was closed for silence

## Symptom

Found by a model that tested ingest. 10 s after a 2 s quorum outage, ffmpeg without `-re` got `session_closed: the publisher sent no frame for 10 s`.

## Cause

Without a writer nothing paced the input, so the buffer filled. The node then paused the connection until the buffer had played out, and counted its
own pause as the client's silence.

## Fix

The input has its own pacer, and the session timeout does not run while the connection is paused.

## Tests

`BufferedSessionTest.PacedPublisherStaysPacedInAnOutage` failed before.

## Cost and alternatives

None known.
