# A late `N/A` among padded ids was their maximum

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the later fixes to SQL and files
- **Test:** `MisreadTextTest.aLateStandInAmongPaddedIdsIsNotTheGreatest`, `aLateStandInIsNotCounted`, `otherLateWordsAreValues`, `jsonStringsAreOrderedAlikeWithinTheSampleAndAfterIt`

## How it showed

`max(code)` over `0000001` and the like gave `N/A`, which came after the sample. `count(code)` counted it. With the `N/A` in the sample, both are refused. 0.2.0 does the same.
In JSON Lines a late `"100000"` was ordered before `"99999"`.

## Cause

A column of numbers or dates that stays text has no parser, so nothing but the check of widths looked at its later values, and that let every word pass.

## Fix

The schema lists the text columns whose sample had only numbers or dates. A scan refuses a stand-in there, if the query would have been refused for one in the sample:
`OrderedShapes` asks `DoubtfulColumns` that. Its new extent `NULLS` leaves out `code = '00001'`, which was answered rightly and still is.
Such a scan looks at the first byte of each value. A query that groups, joins or orders such a column, and that 0.2.0 answered, now needs `null_text` or a declared column.

Other late words stay values, since `K1A 0B1` among zip codes has no other reading. So does a late `NA` in a column that had any word, or no value, in the sample.

The JSON form was no bug as reported. Strings of digits are text within the sample too, as they are in Parquet, and `"100000"` is below `"99999"`.
But a bare `100000` among them is refused within the sample and was not after it. Now it is, if the query orders the column.
