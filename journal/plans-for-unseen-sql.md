# Plans for SQL that nobody has tuned

## The problem

The night has twelve templates, and TPC-H is held out. To find what other SQL would meet, two more
workloads were ranked by their gap to DuckDB. TPC-H was neither timed nor profiled.

- **TPC-DS** at scale 5, 103 queries.
- **Clicks**: 68 throw-away queries over 24 M events, 5 M payments, 4 M sessions, 2 M users and five small
  tables, with star and snowflake joins, string keys, wide strings, doubles, 430 tiny files, windows,
  limits, semi and anti joins, large outputs, and CSV in and out.

Figures are CPU ms of one query through `reference`, cut for 8 workers of 2 slots, without the JIT
compiler's threads: the better of two rounds in one JVM, on a machine at a load of 35 to 90. Unchanged
plans varied by about 15%. DuckDB read the same files with two threads. Each answer was checked against
DuckDB's once, and from then on by its hash.

At the start TPC-DS took 95.6 s against DuckDB's 76.3. Most queries were level or ahead, and the gap was a
few shapes of plan. The first landing (99d4a59, before its Snappy loop) brought it to 62.2 s.

On a real, cold pool of 4 workers of 2 slots, all 103 at once took the workers 162, 164 and 164 CPU s at the start,
and 90, 95 and 104 at ac05164, alternately. That difference holds all other work of the same hours too. The
coordinator took 32 to 37 s either way; in one profile, half of it was the JIT compiler.

## What was tried

| Change | Query | Before | After | DuckDB |
|---|---|--:|--:|--:|
| Grouping sets from the finest groups | clicks: cube of three keys | 2,848 | 469 | 1,160 |
| | clicks: rollup over a join | 2,163 | 582 | 2,700 |
| | q67, whose finest groups are nearly its rows | 7,740 | 6,905 | 5,899 |
| Aggregating below a join | clicks: totals by page title | 3,881 | 661 | 4,290 |
| A shared `WITH` filtered by its uses, and joins ordered by bytes | q4 | 8,776 | 3,675 | 2,890 |
| | q11 | 5,791 | 2,622 | 1,780 |
| The same, once their aggregates went below the join | q4 | 3,307 | 1,613 | |
| | q11 | 2,127 | 825 | |
| Key filters inside the scan, as bitmaps; nulls as bitmaps | q88 | 1,891 | 1,157 | 1,620 |
| Late decoding between filters; nulls as bitmaps | q28 | 2,018 | 1,149 | 1,390 |
| A key filter on a guess, for joins on several keys | q24a | 1,954 | 931 | 599 |
| A limit's best keys first | clicks: top 100 of 14 columns | 1,398 | 524 | 980 |
| | clicks: top 100 through two left joins | 1,812 | 457 | 2,079 |
| The same, and a batch that sets its own bar | clicks: latest 20, stored oldest first | 2,455 | 475 | 300 |
| `CASE` copies nullable numbers in one loop | q2 | 615 | 368 | 330 |
| A filter on one of a join's several keys | clicks: traffic between two countries | 1,409 | 814 | 620 |
| A subquery's value prunes row groups | clicks: the last three days | 308 | 85 | 48 |
| `date_trunc` and `year` prune row groups | clicks: one month | 455 | 56 | 70 |
| An unused left join goes | clicks: a view with a column too many | 863 | 107 | 90 |

The changes of one landing were measured together, so a row names the likeliest cause.

### Aggregating below a join

The lower aggregate makes states and the upper one merges them, once for each match. So no key need be
unique, which no footer could promise. The lower one is a full aggregate, not a task's partial one: with
200,000 groups and 400,000 rows a task, a partial one removes little.

The price is that an argument is computed for rows that the join would have dropped, and could fail on one.
`Safety` allows only functions that cannot fail, and arithmetic whose types rule out an overflow, or whose
columns' ranges, known of every row, leave a thousandfold margin. Types alone would refuse `price * (1 - rebate)`, which DuckDB's
rules keep at 18 digits.

The rule needed better counts of groups. Seven columns of one customer table had been multiplied together,
so every grouping looked as large as its input. A column now remembers how many rows of its table are left.
That broke one of the night's plans: `hub_traffic` had been spread by three of its four keys only because
their 2,400 values were overestimated. It took 2,379 ms against 1,973 until the threshold fell from 256
values a slot to 32.

### Key filters

They now run inside the scan, so they pay even right below a copied join, where they had been left out.
Either side may filter the other, whichever drops more rows, and joins in which nulls match take part.

On the night they still drop nothing: its scans and shipments cover the same days, which no statistic shows.
Asking only twice as many scanned rows as keys, where it had been four times, added a useless stage to three
of its templates. So hashed keys keep four, and only numbers in a narrow range take two.

With no key filters at all the night took 10.8, 11.5 and 10.8 s, against 10.7, 11.4 and 9.6 with them, in
alternating runs at 436688d. So the useless ones cost nothing that we can see.

### Copying a side with dense keys

[The earlier contest](moving-rows-for-joins.md) had hashed ids. Dense ones index an array. With one copy built:

| Join | Spread | Copy |
|---|--:|--:|
| 24 M events and 2 M users, in random order | about 800 | about 550 |
| 24 M events and 4 M sessions, in order | 806 | 528 |
| Both, with six columns | 1,994 | about 1,130 |
| 5 M payments and 2 M users | 272 | 239 |

Each further worker builds its own copy, at about 25 ns a row. So such a side is copied when the other is 4
times larger for each worker of the crew, against 32 for hashed keys. The first join was then run on a real pool of
8 workers of 2 slots, three times each way, alternately:

| Jobs at once | Spread: makespan, s | Workers' CPU, s | **Copy**: makespan, s | Workers' CPU, s |
|---|---|---|---|---|
| 24 | 1.98, 1.94, 1.90 | 27.3, 27.3, 26.0 | 1.78, 1.65, 1.68 | 23.4, 21.5, 22.1 |
| 2 | 0.64, 0.64, 0.63 | 7.0, 6.8, 6.8 | 0.63, 0.46, 0.58 | 6.2, 5.0, 5.5 |

### Files without distinct counts

DuckDB writes the size of each dictionary into the footer, and most writers do not. With the counts ignored,
TPC-DS and the night did not change. Two of the clicks did: `COUNT(DISTINCT)` by a key of four values took
3,134 ms against 1,835, since the key looked unique. A string column of under a byte a row is now taken to have
2^bits values, and that query took 1,698. The other, 1,607 against 1,126, took 1,450.

## What failed, or was left

- A short cut for the one-byte run headers of definition levels, which the profile put at 5%: 3,938 ms before
  and 3,902 after, on five queries full of nulls. Not kept.
- Equal subqueries that are written out twice are still computed twice (q44, q65), as are the fifteen scans of
  q9. Those are near DuckDB's time or under it.
- One key's rows took 268 ms against DuckDB's 20. That was [mended later](slow-features.md#limits-lookups-first-and-last).
- The row with a column's maximum takes 612 ms against 179: footers answer no aggregate here. A limit above an
  inner join takes 1,016 against 609, since the join may drop the rows with the best keys.
- Join order is still greedy. Of some forty plans read stage by stage, two had a large needless result: q24, from
  an estimate that a search would have shared, and the two countries. Key filters mended both.

## Checks

Besides `RandomQueriesTest` on a fresh seed after each change, a throw-away generator wrote only the shapes
above. 1,796 of its queries, and 972 more with `EarlyAggregates` and `TopKeys` forced on wherever they are legal,
gave DuckDB's answers and the same bytes on three pools. So did 1,527 more after the last rules. It missed one
fault that reading found: a bitmap of narrow decimals could reach an equal column of wide ones, and fail the job.
