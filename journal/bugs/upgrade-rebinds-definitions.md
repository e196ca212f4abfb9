# A job that was planned again after an upgrade took that day's definitions

**Found by** an independent tester (a model), on the operator's tools. The [fix that plans such jobs again](upgrade-mixes-two-meanings.md) caused it, so no release had it.

**How it showed.** A column was renamed and another added under its name while a job waited. After the upgrade the job overwrote its table with nulls.
A replaced view or function gave other rows, and an added column failed the job.

**Cause.** The new plan was held to the old one's files and snapshot, and a change of columns has neither. The author had taken an equal snapshot for an equal table.

**Fix.** An input whose names have changed keeps its earlier pin, and the output is bound without the columns that the earlier plan left null.
A plan does not record which versions of views and functions are in it. So a job that uses any goes on only if its new plan is the old one, and otherwise fails as `INPUT_CHANGED`.

**Not chosen.** The times of a view's versions come from other engines' clocks, and do not show a rename.

**Cost.** A job with an output that uses a stored view or function fails at an upgrade that changes its plan, even if no definition has changed. Scripts are not affected.

**Test.** `ReplannedDefinitionsTest`.
