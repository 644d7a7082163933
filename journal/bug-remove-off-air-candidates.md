# A removal of all candidates of an off-air rendition never ended

Found by a model that tested the control plane. `node remove` of the three original nodes timed out.

## Cause

Without a healthy candidate, an off-air rendition counted as having an unknown holder, so every candidate was kept.

## Fix

Off air, the lease is known to be vacant, so drained candidates are replaced. Those that only flapped are still kept.

## Test

`RemovesEveryCandidateOfOffAirRendition` failed before the fix.

## Cost

None known.
