# A large gzip playlist got status 200 and no body

It was found by a model that tested leads from reading. Over plain HTTP, it began with the third request for a compressed playlist of over 64 KiB.

**Cause.** `Connection::write_bytes` computed the `sendfile` offset as the distance from the uncompressed body, although the bytes were in the compressed one.

**Fix.** The connection keeps the file position of its unsent bytes, and advances it with each write. The other subtraction of pointers, in `hold_or_release_body`, applies only to segments, which are never compressed.

**Test.** `ViewerServerTest.SendsLargeGzipBodyFromItsFile`, seen failing before the fix.

**Cost.** None.
