# Memory of slow viewers

## Problem

2,000 HTTPS viewers that read retained 1.5 MB segments at 64 kbit/s took a node to 2,950 MiB, against about 730 by the sizing formula. A response refers to its
body for three minutes, and the cache drops a segment after 8 s. The next request fetched a new copy, so memory was viewers times segment size.

## Options

Only the last was built. The others were judged on paper.

| Option | Verdict |
| --- | --- |
| Find evicted segments through weak pointers | One copy per segment, but 3,000 channels have 3.6 million retained segments. Not a bound by itself |
| Refuse rewind above a budget | Slow viewers then deny rewind to fast ones, and can still pin live segments |
| Close the slowest viewer | Breaks a viewer that does nothing wrong |
| Spill bodies to disk | Blocking I/O on the viewer threads, flash wear, and competition with the replicas' disk space |
| **Weak pointers, and above a budget release the body and request it again** | A hard bound that refuses nobody |

A connection whose socket is full reserves its body in a budget of 128 MiB. If that fails, it keeps only the request, the ETag and the offset, and repeats
the request when the socket has room. A 503 is retried until the write timeout. Any other ETag closes the connection, which `Content-Length` exposes.

The price is one fetch of the whole segment per 127 KiB read, if neither the cache nor another viewer has it: twelve times the viewer's rate at worst.
A client could already cause that with range requests, and the fetch passes the same admission as any rewind. The response cache of each viewer
thread was the other large holder, and shrank from 512 to 64 MiB.
