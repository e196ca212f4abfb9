# After a restore, the only advice was to lose what intact folders held

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the fixes to the core
- **Test:** `JoiningTest.aGenerationThatBeginsFromAnOlderStateErasesNoDisk`

## How it showed

`state` was restored from a backup. A coordinator on an empty folder started first, and began a generation from it. The two intact ones were then refused, and told to restore a later backup or lose all.

## Cause

An empty folder cannot know that the state is old. Nothing was lost, but neither the refusal nor the manual had the way out.

## Fix

Both say to restore it again, and to start the intact coordinators first. The test follows those steps, and gets the later job back.
Large plans that were stored after the backup lay only in the lost `state`, so no folder can bring them back. Their jobs fail with that reason, which the manual now says.
