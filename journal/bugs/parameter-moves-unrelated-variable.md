# A parameter such as `16:9` moves an unrelated variable's time

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes of parameters
- **Test:** `TimeParametersTest.aVariableOfOtherTextKeepsItsOwnClock` and the one after it

## How it showed

With such a parameter, a variable's text with an offset was moved to UTC as a `TIMESTAMP`. Without it, the text kept its own clock.
The author of the fix found the converse: a variable that held a parameter lost its offset in its session's next call, which had no parameter. No release had either.

## Cause

A session did not log which variables [came from a parameter](old-clients-datetime-loses-offset.md), so all counted once any parameter held a time.

## Fix

The session, and an assignment that is under way, log that mark for each text in a variable's type. So a variable means what its expression would.
A variable that 0.4.0 logged has no marks, and keeps the old guess.

That guess had hidden that a cast to another struct lost the mark. Such a cast now passes it on, field by field.

It costs a truth value in the log for each text in a variable's type.
