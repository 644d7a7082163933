# One lossy cabinet disabled repair everywhere

Found by a model that tested the control plane. With 90% loss on one cabinet's uplink, controllers could repair in under 2% of the samples, and a lost etcd member was not replaced.

## Cause

One summary that reached one controller made all others give up ownership, as in a partial partition. Each change of the owners then stopped all repair for 2 s.

## Fix

A controller vouches only for those that it has heard for 3 s, and that do not flap, and it ignores others' word for one that it sees flapping. If the owners still keep changing for 10 s, the 2 s delay applies only to the channels whose owner changed.

## Test

`ControllerThatIsHeardAtTimesDoesNotDisableOthers` loses 50% to 98% of the summaries of one of 16 controllers. Before the fix, repair was enabled in 2 to 6 of 60 samples; the test requires 36.

## Cost

A flapping controller may own channels that another also owns. A healthy node is still not marked down, because any controller that hears it clears the suspicion.
