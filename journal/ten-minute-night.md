# A disk-bound night of ten minutes

## The question

No night on real machines has lasted over a few minutes while it was bound by its disks and kept losing workers. Spark with Comet has not run one either.
On one machine, twenty workers share one disk, and have no cores left for the stores.

**What do losses of 5% and 30% cost such a night on 20 workers, against the ideal, and how does Comet fare under the same losses?**

Each engine gets a pool of its own, with 20 two-core workers and six four-core stores.
