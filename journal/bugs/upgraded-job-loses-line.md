# A job that waited through the upgrade lost a line of its SQL

- **Harm:** a wrong answer
- **Found by:** an independent tester (a model)
- **Test:** `OldCommentsTest`

## How it showed
A script that 0.4.0 had accepted had a comment that ended in a backslash, above its `WHERE`. After the upgrade it committed unfiltered rows.

## Cause
Such a comment now takes in the next line, as in Spark. The only guard compared the number of statements. Jobs with an output, and the temporary views of older sessions, had none.

## Fix
A new job with a backslash at a line's end is logged with a flag. One without it loses those of its comments as it is decoded, and so do the definitions of a session in the older format.
A parameter's value is not migrated.
