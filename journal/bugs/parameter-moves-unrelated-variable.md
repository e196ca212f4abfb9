# A parameter such as `16:9` moves an unrelated variable's time

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes of parameters
- **Test:** none yet

## How it showed

With such a parameter, a variable's text with an offset was moved to UTC as a `TIMESTAMP`. Without it, the text kept its own clock. It was seen once.

## Cause

A session does not log which variables came from a parameter, so all count once any parameter holds a time.

## Fix

**Open.** None has been tried. The lead is to log that mark.
