# A byte-order mark in a name made its column null

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `MisreadTextTest.aByteOrderMarkIsNoPartOfAName`

## How it showed

A second or quoted mark made `id` another column in that file.

## Cause

Only one mark, at the very start, was skipped.

## Fix

All are skipped, and none is part of a CSV name or a JSON key.
