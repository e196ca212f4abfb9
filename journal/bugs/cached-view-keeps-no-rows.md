# A cached view keeps its clock, but not its rows

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `SessionAnswersTest`, expected to fail
- **Open**

A script cached the rows that an archive lacked, copied them, and deleted by the same view. The view then held the next rows. Spark keeps its cache after a write to a table that only a subquery reads.

Daybreak computes the view at each use. It would have to keep the rows, or the snapshots of those tables. Neither has been tried. 0.4.0 has this too.
