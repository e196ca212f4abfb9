# Unnesting a text cost the square of its parts

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `SplitTextsTest.aTextIsWalkedOnceAndNoPartCarriesIt`

## How it showed

100 texts of 20,000 parts were not done in 30 s. The same parts in texts of 20 took seconds.

## Cause

The text was joined to a table of numbers. Each pair counted the parts again, and `split_part` searched from the start.

## Fix

The operator `Node.Unnest` walks each text once, so a text may also have over 50,000 parts. Plans that hold it need `Stored` 2.

That alone left the square in two places, where every part carried its whole text: as the key of its order, and as the key by which an outer join
or a subquery found its outer row again. `SplitTexts` gives both a fingerprint: the text up to 64 bytes, and beyond that its start and its SHA-256.

A kernel that remembers where it stopped was ruled out: it cannot tell that a reused buffer still has the same text.
