# An old script's computed comment takes in the next line

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to upgrades
- **Test:** `OldCommentsTest.inATextThatAJobComputes`

## Cause

The text of a script that 0.4.0 accepted was migrated before its variables were filled in, and its strings not at all. So a comment that got its last backslash from `${dir}`, or lay in `EXECUTE IMMEDIATE`, was read by the new rule.

## Fix

The migration also gives such a job a parameter that no SQL can name, and each text that the job computes is then migrated too. The job's details show that parameter.

A flag of the lexer was rejected. A view that the old script defines is later read by new jobs, and the old script may read a view of theirs.
