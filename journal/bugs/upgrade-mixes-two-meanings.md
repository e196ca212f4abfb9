# A job that waited through an upgrade had neither release's answer

**Found by** an independent tester (a model), who reproduced what this journal had recorded. `upgrade-fails-guarded-cast` had the same cause.

**How it showed.** 0.3.0 and 0.4.0 both gave id 1 for `scanned::DATE = CAST($cutoff AS DATE)`. The job that 0.3.0 accepted and 0.4.0 ran gave id 2.

**Cause.** An upgrade gave up a job's steps, but kept its query. That has constants folded, casts placed and files typed by the old rules, and the kernels had the new ones.

**Fix.** A `Blob` records the protocol that made it, and no other version's query is ever loaded.

- A job that is publishing goes on, and gives the old answer whole.
- Any other is planned again from its SQL, with the clock of its submission. Tables of files are typed again from the files that were pinned. An Iceberg table that has
  moved on keeps its old pin. The commit keeps the old base, so it still notices what others did meanwhile. `Replanned` refuses anything else as `INPUT_CHANGED`.
- A script's statement needs its session, so its job ends with no effect, and the script binds it again. A lone query that returns rows has no logged session, and fails by name.

**What I first meant to do.** Pinning afresh was three lines, but a job would then read files that came after its submission, and overwrite a commit that it had never seen.
Planning on the old pins alone would keep the old inference of types, and a large table's pin holds only the files that the old filter kept.

**Cost.** A job on a large Iceberg table, or one that reads a stored view, fails if the files that it reads have changed by the time of the upgrade. The log's blobs have one more field.

**Tests.** `UpgradeTest.noStageIsPlannedFromAnotherVersionsQuery` and `ReplanningTest`.
