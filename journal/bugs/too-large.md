# A job that fitted nowhere never failed beside a worker with stale keys

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `WhoseFaultTest.aJobThatFitsNowhereFailsBesideAWorkerWithBadKeys`

## How it showed
It was still running after 240 s.

## Cause
The verdict needed every live worker to be full, even one that could not read the input.

## Fix
After the usual minute, a worker that the store denies counts as having no room. One that cannot reach the store is still waited
for.
