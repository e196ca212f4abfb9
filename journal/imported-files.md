# Which column an imported file's name means

A file without field ids is read by its table's name mapping. Iceberg moves a name in that mapping to the latest column that takes it, so
old files give their values to the wrong column. 0.3.0 had three checks for this. They still missed a dropped column and a swap, and refused a sound file.

## The rule

A name may mean any column that has had it, by the table's schemas, and that no other name of the file claims. If several are left, those that
the manifest entry counts are kept. If it counts none, those that are younger than the file's snapshot go. What is still open is refused, for that column only.
A counted column that no name accounts for puts the uncounted names in doubt, which covers a table whose old schemas were removed.

Pruning goes by the entry's ids, so scans and pruning now agree. For the same reason an identity partition's column is its value.
The cost is a bit set and an integer for each file in the plan, and only in a table that has a name mapping. Such a table's manifests are read with all their metrics.

| Option | Why not |
|---|---|
| The mapping as written, as in Spark | It returns dropped and renamed columns' values |
| Counts alone | A dropped and added column would be refused in every file without metrics, though its age proves it absent |
| The schema of the file's snapshot alone | It would settle swaps too. But snapshots expire, and a cherry-pick adds a file under a later schema than its importer saw |

## Bounds of times

The leader opens no data file, so it cannot know a file's unit. Dropping all bounds of times in a table with a mapping would be exact,
but every query of a migrated table would then open every footer. So a pair of bounds is believed only if its larger magnitude, as microseconds, lies between 1978 and 2262.
Milliseconds up to the year 10000 are below that. Nanoseconds are above it, unless the file's farthest time is between 3 and 107 days from the start of 1970. For that case, a table with a mapping also has each lower bound divided by a thousand. So it skips files that are too old for a filter, but opens those that are too new, unless their identity partition rules them out.
