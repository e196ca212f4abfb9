# The start of a night

## The problem

On 450 machines the leader logged a night's 80 jobs over 9 to 10 s, though they came within 4. In the first night the month's scan began at 10 s.
On 220, a private night just after a failover left the pool idle for 24 s, and its new leader used 141 s of CPU where a warm one on another pool used 55.

## Much of it was the driver

Each job lists its output folder, which is one call to S3. The driver's router asked every store, from one Python process. On the leader's machine it used 3.9 s of CPU in a night
with 3 stores, 5.8 s with 22, and 14.3 s with 45. A burst now shares one listing of the folder above. **Whatever that gains is the rig's, and not the product's.**

In the private night the router used 16.6 s against 6.3, and the followers twice their usual CPU. So those machines were probably slow too, and the 24 s were not reproduced.

## The rest is a cold JVM

Three coordinators, 450 light workers and a MinIO took in the night over 2,300 files, all on four cores of a busy machine. A warm leader used 8 to 11 s of CPU for that, and a new one 25.
Compilers took 30% of it. The rest was flat: footers 12%, the store's client 9%, encoding 6% and estimates 5%.

So every coordinator now takes 44 queries over 1,600 small files through a private leader as it starts (`IntakePractice`). **That saves no CPU:** it costs about 14 s, at a time when the core is free. Followers that share their cores with workers, as in `bench/drive local`, take that from a first night which begins at once.
These are three turns each. Times count from the client's start, which takes about a second.

| | Without | With practice |
|---|---|---|
| First night: the leader's CPU, s | 27.0, 23.7, 27.0 | 16.3, 17.3, 19.4 |
| The month's scan begins, s | 10.4, 9.6, 10.2 | 6.3, 7.5, 8.2 |
| From the election until all workers have registered, s | 1.1, 1.2, 1.4 | 0.9, 0.8, 1.0 |
| The new leader's next night: its CPU, s | 15.4, 15.8, 15.7 | 13.0, 11.9, 12.8 |
| The month's scan begins, s | 5.9, 6.4, 6.3 | 4.5, 3.9, 5.2 |

A warm leader begins that scan at 2.4 to 3.7 s. Practice does not reach the store's client or the API, and a new leader still lacks the footers and the memory of what was shared last night.

| Other option | Verdict |
|---|---|
| Followers keep the running plans decoded | Not built. It would save about half a second of a failover, and let one bad plan reach every coordinator |
| A job that is [held for sharers](idle-pool.md#scans-that-are-given-up) starts once most of its bytes are shared | Kept, though it gained nothing here. We had blamed the hold for 3 s of the first night. The log then showed that the month's jobs were pinned last, and held for under a second |
