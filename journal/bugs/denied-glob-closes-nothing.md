# `denied` took a glob with no star, and closed nothing

- **Harm:** pool down
- **Found by:** an independent tester (a model), the operator's tools
- **Test:** `DeniedTest.anEntryThatMayBeAGlobClosesBothReadings`

## How it showed

With `s3://lake/{hr-2026,legal}` or `s3://lake/hr-202?` the coordinator started, and a team read `s3://lake/hr-2026`.

## Cause

The fix of `denied-closes-nothing` looked only for `*`.

## Fix

Such an entry closes its name and all that it matches. Refusing it would leave no way to close a folder such as `scans [2026]`.

A second tester found that a glob below such a folder still closed nothing, which is mended. A glob is matched against real paths, as all rights are, so it does not close
the target of a link whose name it matches.
