# A pool of three spoke of "a majority of the 1 coordinators"

- **Harm:** misleads
- **Found by:** an independent tester (a model)
- **Test:** `FailoverTest.aMemberThatIsInNoGenerationYetDoesNotMiscountThePool`

## How it showed

A coordinator said so in a 503 while it was between generations.

## Cause

It then knows only itself as a member.

## Fix

The message gives no number then. The list in its file may be out of date.
