# One large footer made a pin read all other files one at a time

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to the coordinator
- **Test:** `ExaminerTest.smallFilesAreReadAheadAgainAfterALargeOne`

## How it showed
A table had one file of 200 columns and 170 row groups, and then 1,500 small ones, in a store that answered in 30 ms. A submission took 85 s,
against 15 s without that file and 11 s in 0.2.0, on a busy machine. It did end, but its time grew with files times latency.

## Cause
`Examiner` divided its room by the largest footer that it had ever seen. [Without turns](slow-pins-take-all-turns.md), that room was a quarter as large.

## Fix
The estimate loses an eighth with each smaller file. Large footers that follow a long run of small ones are met with a full window, as a table's first always were.
Reads that are then dropped are made again, unless the cache has them.
