# An old script's computed comment takes in the next line

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to upgrades
- **Test:** `SessionAnswersTest`, expected to fail
- **Open**

The text of a script that 0.4.0 accepted is migrated before its variables are filled in, and its strings are not migrated. So a comment that gets its last backslash from `${dir}`, or lies in `EXECUTE IMMEDIATE`, is read by the new rule.
The job could carry the old rule as a flag of the lexer. That has not been tried.
