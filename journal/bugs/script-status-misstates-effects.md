# A script's status misstated its effects

- **Harm:** false statement
- **Found by:** an independent tester (a model), of the design
- **Test:** the case `script-turns`

## How it showed
A `CASCADE` that had dropped a table and then failed was shown as unchanged. A `SELECT` was said to have run and not to be undone.

## Cause
Both were inferred from the position of the cursor.

## Fix
A turn records whether it cascades, and such a one counts as a change once it has begun. A turn that only returns rows counts as none.
