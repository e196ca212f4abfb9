# A part with no header was split by the wrong delimiter

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `MisreadTextTest.aPartOfOneRecordIsNotSplitByTheWrongDelimiter`, `sparksEscapeLetsNoOtherDelimiterWin`

## How it showed

`Oslo;2,5`, alone in its part, was read as `Oslo;2` and 5. A record with Spark's escape let `|` win over the comma.

## Cause

A tie was refused only from two lines on, as if the first were always a header. A delimiter was ruled out by a record that is malformed only without the escape.

## Fix

With no header, one line is enough for a tie. The number of declared columns settles it if it can, and otherwise the file is refused. Each candidate is also tried with the escape.

One delimiter for a whole table would have refused fewer jobs, but the manual lets each file have its own.
