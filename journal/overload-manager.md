# One overload manager

## Problem

The [overload controller](overload-controller.md) saw only a node's own uplink and viewer threads. On a shared host neither looks high, and [the fleet collapsed](tenth-size.md).
[The scenarios](../docs/scenarios.md#overload) reproduce that on three cores: with fae409b, `overload_viewer_cpu` falls from 8,500 playing viewers to 80 after its cabinet loss.

## The first attempt: triggers alone

A trigger for every queue, with the old actions, changed nothing: 8,700 playing fell to 330, and 83% of the joins got no answer. The trace showed why.

- A refusal crossed to the delivery core, asked up to seven other nodes, and waited for a timer. Once refusals were later than the clients' 3 s, none had a `Retry-After`, and 24,000 clients returned every 3.2 s.
- The viewer threads' CPU limit followed the *delivery* core's delay, which their own requests caused. It fell to 0.02 of the 0.12 cores, so they no longer even closed dead connections.
- Every dip of the utilization admitted some hundred waiting viewers.
