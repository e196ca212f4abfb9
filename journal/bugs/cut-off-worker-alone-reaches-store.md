# A job never ended if the only worker that reached the store could not fetch from the other

- **Harm:** never ends
- **Found by:** the fault simulator, in one of 12,000 new seeds
- **Test:** `CutWorkersTest`

## How it showed
One of two workers was cut off from the store and from its peer, and held the runs that the upload needed. The job was still running after 20 simulated minutes.

## Cause
The consumer was set aside for failing to fetch, and was put back at once as the job's only way to the store. The holder kept its runs, and
made them again whenever they were dropped.

## Fix
Such a consumer does not stand aside. The holder does, and its runs are made again.
