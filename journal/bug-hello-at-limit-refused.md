# A `HELLO` of exactly 4,096 bytes was refused

Found by a model that tested ingest. The error named a length of 4,097.

## Cause

The parser applied the body's limit to a length that includes the type.

## Fix

It allows one more byte.

## Test

`IngestServerTest.AcceptsAHelloBodyOfTheMaximumSize` failed before the fix.

## Cost

None.
