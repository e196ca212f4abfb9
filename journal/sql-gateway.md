# HiveServer2's protocol

## The problem

No standard client could connect. dbt-spark follows no redirect and retries no 503, so any coordinator must serve it, through a change of leader.

## What we chose

The gateway is one more client of the HTTP API, with the user's own token. So it has no rights of its own, and finding the leader, keys and grants are written once.
It keeps a connection's session as a sealed text that the leader hands back with each answer. The leader keeps nothing for a connection.

| Option | Why not |
|---|---|
| Sessions in the Raft log | They would outlive the gateway's own coordinator, but a socket does not, and every `SET` would be logged and witnessed |
| A job for every statement | `SELECT 1` took 0.4 s. The leader now answers what needs no worker, once its lease shows that the grants are current |
| Thrift's `TSaslServerTransport` | The JDK has no server for PLAIN, and the frames' limits are simpler to hold by hand. The messages themselves are Hive's generated classes |
| Parquet results, decoded in the gateway | It would hold row groups. Workers instead write nested values as JSON and times in the session's zone, and the gateway reads CSV |

None of the losers but the second was built.

## dbt's repeats

dbt closes no operation, so "the first is still open" holds for every statement. A repeat must also directly follow its original. On a socket, an answer that was sent has arrived if
another request follows, so there a statement whose end was told is never repeated.

We first required `node_id` in the statement itself. With a poll lost after each `INSERT`, both nights then passed 16 of 16, and yet a seed had 10 rows in place of 5:
dbt puts no comment on a seed's inserts, and no test of the project counted them. They now take the node of the statement before.

Over HTTP, a lost last poll and a deliberate repeat send the same requests, unless the first's result was fetched: dbt retries only while it polls. Its pause before a retry is no sign,
since that is a setting, and a seed's next batch takes time to render too. Two equal batches of a seed so lost rows in silence. Such a batch now fails, as a seed can be loaded again.
A model's `INSERT` cannot, so there the repeat still acts once.

## Results

With dbt-core 1.11.7, and dbt-spark 1.11.1 and dbt-adapters 1.24.6 from their source. An empty module stood in for `sqlparams`, which only ODBC uses.

| Suite | Result |
|---|---|
| Two nights of seeds, views, three kinds of incremental model, a snapshot and tests | 16 of 16 each, over the binary port |
| The same over HTTPS on a follower, with a poll lost after each new `INSERT`, and the leader killed in one | 16 of 16 each |
| jaffle-shop-classic | 28 of 28 |
| dbt-spark's functional suite, with the profile `apache_spark` | 75 passed, 4 failed, 65 skipped, and one file could not be loaded without `tenacity` |

Three of those failures need a later dbt-core, for empty seeds. The fourth expects a timeout of 1 s, and dbt looks at its clock only between polls, which we hold for up to 20 s.
Shorter holds would add dbt's sleep of 5 s to more statements. Spark passed 70 of the suite's version 1.10.3, which we did not run again.

With PyHive on a follower of a warm local pool, on four cores of a loaded machine:

| Statement | Median |
|---|--:|
| `SELECT 1` | 18 ms |
| `SHOW TABLES` | 18 ms |
| A sum over one small file | 115 ms |
| An `INSERT` of one row | 193 ms |

A million rows of five columns took 3.3 to 5.0 s through Hive's JDBC driver, of which the job took about 1 s. With `fetchSize=10000` they took 2.7 to 3.1 s. We had no Thrift server of Spark's to compare with.
We guessed that the leader's JSON pages were the limit, and read the file in pieces instead. That gained little that could be told from the noise: 3.9 to 6.1 s before.
The gateway takes about 2 s of CPU for those rows, and the driver about 1.5 s, one after the other. Preparing the next reply while the client reads the last was not tried.

With 200 idle connections open, the small sum took 134 ms, against 117 ms before and 160 ms after they were closed. No night was timed beside them.
