# One use of a JSON array as text made it text for the whole query

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), testing answers from files in 0.4.0
- **Test:** `FileMeaningsTest.nestedJsonIsReadAsDuckDbReadsIt`, `aUseThatDependsOnAGuessIsRefused`

## How it showed

Beside `tags ->> 0`, `len(tags)` counted characters, `tags[1]` was `[`, and sorts and joins went by spelling.

## Cause

`JsonColumns` compiled the query both ways, and took the one that printed fewer values. It also went by the column's name alone, across tables.

## Fix

The column stays nested, and a printed value comes from the file's own text. It is text only if the query cannot otherwise run, as with `tags LIKE '%a%'`, which 0.4.0
answered. It then has a doubt, so a use that means something else for a list is refused.
Trying one column at a time missed two of text beside two nested ones, as a second tester (a model) found. The search now follows each new error.
