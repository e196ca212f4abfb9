# Unnesting a text costs the square of its parts

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `JoinKeysTest.aTextIsSplitInOneWalk`, expected to fail
- **Open:** it needs an operator that unnests, and there was no time to add one

## How it showed

100 texts of 20,000 parts were not done in 30 s. The same parts in texts of 20 took seconds.

## Cause

The text is joined to a table of numbers. Each pair counts the parts again, and `split_part` searches from the start.

## Fix

None was tried. A kernel that remembers where it stopped cannot tell that a reused buffer still has the same text, so it could give a wrong part.
