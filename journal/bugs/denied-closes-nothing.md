# Odd spellings in `denied` closed nothing

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `DeniedTest.anEntryThatWouldCloseNothingIsRefused`

## How it showed

With `s3://lake/hr/*` denied, a team read that folder.

## Cause

Entries were compared as text with paths that can never be spelled so.

## Fix

A coordinator refuses to start with such an entry.
