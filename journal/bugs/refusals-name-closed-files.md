# Refusals listed a closed folder

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ListingTest.aRefusalTellsNothingOfWhatAClosedFolderHolds`

## How it showed

Globs in `explain` gave the names in a denied folder, one by one.

## Cause

The refusal named the first file that matched. Whether there was one told as much.

## Fix

A refusal names the closed folder alone, and comes whenever the glob reaches into it, match or no match. So `**` above a closed folder is now refused. That a closed folder is not empty can still be seen.
