# A rank of texts that begin alike grouped its rows again and again

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `CutWindowsTest.textsThatBeginAlikeAreGroupedAtMostOnce`

## How it showed

`rank()` over 1.2 million texts that share 260 characters made stages until it had 2,000.

## Cause

Cut samples looked like peers. `PeerGroups` made a window over the groups, whose samples looked like peers too.

## Fix

That window now has frames of rows, which mean the same where no rows tie, and which `PeerGroups` never takes. A sample keeps 2 KiB of text. Texts that agree beyond that are grouped once, needlessly, and ranked on one slot. So no hash of the whole text was needed.
