# Results' columns filled the coordinators' heaps

- **Harm:** pool down
- **Found by:** independent testers (models), testing the guards between teams and the operator's tools
- **Test:** `HistoryTest`, `aResultsColumnsAreBulkAlsoOfAJobThatAnOlderReleaseHasStripped`

## How it showed

Some seventy very wide queries stopped a coordinator of 384 MiB.

## Cause

Columns were part of a job's bare record, of which the last 10,000 are kept whatever their size.

## Fix

They are bulk, so the team that holds most gives up its oldest results. The gateway counts an open result's columns too.
