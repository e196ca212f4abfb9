# After an upgrade, a job that wrote to a local table stalled for over a minute

- **Harm:** misleads
- **Found by:** an independent tester (a model), as a lead that the author of the fix confirmed
- **Test:** `UpgradeTest.aLocalTableGetsTheFolderThatAnEarlierVersionLeftToItsWorkers`

## How it showed
A job that 0.2.0 had begun, and that had no file yet, waited with "This node has no folder … Check its mounts", and succeeded after 76 s.

## Cause
Workers no longer make a job's folder, lest they write below a bare mount point. The leader does, as it opens the upload, but 0.2.0 had opened this one.
Only when it had taken nothing for a minute was another opened.

## Fix
A leader drops the upload of a local table that it inherits, unless this version has logged a step of the job. The log does not say who opened it,
so a job that had no step at a plain failover also opens another, which costs it up to 2 s.
