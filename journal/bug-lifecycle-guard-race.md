# Concurrent drains passed the cabinet guard

Found by a model that tested the control plane. Four concurrent drains took all four cabinets out of service, although they were answered with 409.

## Cause

The guard reads every node, but each compare-and-swap covered only one node's key. The request then checked the guard again, and failed after its write had committed.

## Fix

A request is accepted by one write of the key `lifecycle`, which lists its nodes. The next request is checked only once every node has that lifecycle. Any controller finishes an accepted request after 2 s.
A condition on the whole range of node keys would also serialize the writes, but could refuse a request after half of its nodes; it was not built.

## Test

`AppliesConcurrentRequestsWhollyOrNotAtAll` failed before the fix.

## Cost

One more write per request.
