# A glob read only what it excluded, and skipped folders with a line end in their names

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ListingTest.aCaretExcludesAndALineEndIsACharacterLikeAnyOther`

## How it showed

`[^0]` matched `0`, and files below a name with U+2028 were left out.

## Cause

Java's globs take `^` for a member, and their `**` stops at a line end.

## Fix

`Glob` takes `[^` as `[!`, and treats all characters alike.
