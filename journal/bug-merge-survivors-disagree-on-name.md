# After a merge, the survivors gave one log position two names

Found by a model that checked clients' histories (`history/merge_survivors_disagree_on_name`).

## How it showed

For about a second after the merge of a low-latency channel, one node served `source.2` with parts, and another answered 404 for that playlist and its parts.

## Cause

A merge renamed every record of the interrupted segment. One survivor had applied its parts before the merge, under the old name. The other copied them afterwards, and applied them under the new one.
Both live edges had the same `log_index`, so a node kept whichever came first.

## Fix

The new name begins with the first record beyond the proven parts. A survivor can have applied only proven parts, so each record has one name, whenever it is applied.

Running the assembler again at the merge was rejected: a relay that had not learned of the merge could still supply the other live edge.

## Test

`PartMergeTest.SurvivorsGiveEachLogPositionTheSameName`, which failed before the fix. The fix has no cost.
