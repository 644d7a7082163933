# Refused connections kept a broadcaster out

Found by a model that followed other testers' leads. After 1,100 connections had sent invalid bytes and stayed open, a broadcaster was closed without an error.

## Cause

A refused connection waits 1 s for the client's FIN, so that a reset does not discard its `ERROR`. It counted towards the limit of 1,024, and nothing displaced it.

## Fix

Closing connections do not count. When descriptors reach the limit plus 64, the oldest closing one goes. At the limit, a connection that has sent nothing is displaced too.

## Test

`IngestServerTest.RefusedConnectionsKeepNoBroadcasterOut` failed before the fix.

## Cost

In such a flood, a refused client may get a reset in place of its `ERROR`.
