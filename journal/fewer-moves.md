# Plans that moved rows for nothing

A profile had found three kinds. Each rule was measured alone, on top of the one before, by the rows that TPC-DS's 103 queries write to exchanges.
The tables were of scale 1, planned with lanes of 8,192 rows for 48 workers, and run in one process. Every output kept its bytes.
The machine was too busy for times.

| Rule | Rows moved, thousands | Stages | Where |
|---|---|---|---|
| An aggregate that the next one only adds up is not finished (`InnerAggregates`) | q38 914 to 822; q87 961 to 870 | 14 to 11; 15 to 12 | q58 took a stage more |
| An aggregate or a top per group below a join is spread by the join's keys | q4 843 to 713; q11 and q74 517 to 441; q79 118 to 111 | 1 or 2 fewer each | q65 went from 924 to 942, with a stage more |
| A selective join filters a shared exchange, with every table shared that asks to be | q24a and q24b 2,872 to 503 | 12 to 14 | q17 went from 65 to 259, with five stages more |

Over all the queries the first two save under 1% each, and the third 14%. So TPC-DS seldom has the first two shapes.
Totals by store of totals by store and item, which is the first rule's plain case, moved 154 rows in place of 1,624,311.

## Not finishing an aggregate

We meant to merge an aggregate into the next only if it hardly reduces. But footers seldom count distinct values, so nearly every aggregate looks
like that. Making the inner one partial needs no estimate: it already stops combining where that does not pay, and the outer one then moves no more
rows than the inner one would have. Between the two there may be only projections, filters, unions and joins with small tables. Behind a join that
moves rows, unfinished groups would cost more than they save.

A floating sum is rounded when it is finished, and one of 38 digits may overflow, so those are always finished.

The first version followed the outer arguments down through every projection, and ran out of memory on the test with 40 levels of `CASE`.

## Filtering shared rows

Key filters were placed only on scans. So a job that read a shared exchange lost them, and q24 joined and stored all of its sales before the join that
drops most. Shared rows are now filtered if another join reads them first. Otherwise they go straight to the selective join, or are
grouped in place, and the filter would add a wait and spare no move. q17 now has the plan that it has with nothing shared, whose filters take more than they save.

## Combining below a small join

On 220 workers one job wrote 896 million partial rows, 8.9 GB, for 264,000 groups. A task built only its topmost operator once, so a partial aggregate below a join began afresh in each lane, and found few repeats there.
Its output had none at all, so the aggregate above judged its keys unique, and stopped combining. A task now builds everything down to the lowest partial aggregate once.
With 2 million rows in 50,000 groups and four lanes to a split, the stage's runs went from 3.5 MB to 1.2.

Finishing the cold buckets of a shared exchange in place, beside a stage for the hot ones, was not built. By the trace it could save about 7% of the night's slot time. But the union of the two is spread by nothing,
and with 22 hot keys the stager would decide each join below it 23 times.
