# The old parsers of times

**The problem.** Many jobs that date from Spark 2 begin with `spark.sql.legacy.timeParserPolicy=LEGACY`, and were refused whole. They set it because a pattern such as `MM/dd/yyyy` must read `3/9/2026`.

| Option | Verdict |
|---|---|
| Accept it, and parse as before | The rows for which a job sets it would be null |
| Parse as before, and refuse a text on which the parsers could differ | Those are the same rows |
| Follow it in functions alone | It also changes files: `inferSchema` then takes `2026-03-29` for a string, and a declared `2026-02-30` is 2 March |
| **Call the classes that Spark calls** | Chosen: `SimpleDateFormat` in functions, and Commons Lang's `FastDateFormat`, which the build already had, in CSV and JSON |

Spark reads the policy as a query runs, so the statement's holds within views, and a DataFrame that was read before the `SET` gets a second list of its files.
A year of two digits takes its century from the clock. Functions get the statement's day for that. The parser of files cannot be given one, so there such a pattern is refused.
Under the policy Spark takes the folders `day=2026-3-9` and `hour=2026-03-29 01:00:00` for dates. Inferring those is refused, since the policy would have had to reach every format's listing.

34 texts by 25 patterns, and 21 patterns for printing, gave Spark 4.1.2's answers in UTC and in Europe/Oslo. So did 19 texts in CSV and JSON, under four sets of options, and nine dates from the year 1 to 12026.
That includes the hour that a change of clocks skips, which is null, and the one that it repeats, which is the later. `scripts.txt` keeps ten such scripts.

The quick kernels for usual patterns are not used under the policy, nor the quick reader of a file with times. What that costs was not measured.

The comparison also showed that the letter `F`, with no policy, gave the week of the month. Java changed it in 19, and Spark documents the day of that week, which it now is.
