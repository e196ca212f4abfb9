# Tasks that waited for a slow store were taken for endless, and cancelled

- **Harm:** lost time
- **Found by:** a night on a thin store, while workers were wiped
- **Test:** `HoggingTest.tasksAreNotEndlessWhileTheStoreStallsThem`

## How it showed
A night that needed 340 s of the store's link took 791 s, and read everything twice.

## Cause
A task seemed endless after about 2 s, even if it had only waited for the store. Its team then hogged the pool, and its tasks went to the background.
There they were cancelled, with what they had read, whenever their worker had begun all the tasks that it may. The tasks that took their places met the same fate.

## Fix
A task's time counts from when the store last stalled it. [The journal](../losses.md#a-slow-store-under-steady-loss) has the figures.
