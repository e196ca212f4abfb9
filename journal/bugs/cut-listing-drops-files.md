# An empty page ended a listing, and the answer was short

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `S3RepliesTest.anyOtherCallIsMadeAgain`

## How it showed

A job counted 1,000 of 1,200 files, and succeeded.

## Cause

A page with no `IsTruncated` was taken for the last.

## Fix

Such a page is asked for again. So is one of uploads, parts or versions.
