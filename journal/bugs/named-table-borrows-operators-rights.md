# A team's named table was used with an operator's rights

- **Harm:** security, lost data
- **Found by:** an independent tester (a model), testing the guards between teams
- **Test:** `test_guards.py`, `test_a_table_that_a_team_has_named_keeps_its_rights_in_an_operators_job`

## How it showed

A team named `catalog:hr.pay` as one of its own tables. The operator's script for that team copied its rows, and deleted them.

## Cause

A table in the catalog is judged when it is pinned, and an operator's job has no grants. Nothing recorded who had named it.

## Fix

A table that a team's token names is marked, and is read and written under that team's present grants in any job. The rest of the job keeps the operator's rights.

## What else was considered

A check as it is named would miss a table that is created or moved later, a revoked grant, and the right to write.

The first fix judged such a table only as it was pinned. An independent tester (a model) showed that a revocation then spared the operator's unfinished jobs, so each job now logs which of its tables need the team's rights.
