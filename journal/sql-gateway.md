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

Over HTTP, a lost last poll and two equal hooks send the same Thrift calls: no close, cancel or fetch, and a new TCP connection for each. Both first acted once, which lost a hook's rows in silence.
The sources of dbt-spark 1.11.1 and Thrift 0.22 show two true differences.

- Thrift's client sends back the cookie of the last reply whose headers it has read. If the second statement has the cookie of a reply from before the first's end, it is a retry.
- dbt sleeps for `poll_interval`, in whole seconds, before a retry. So a statement that comes within a second is meant, unless that setting is 0.
  dbt sleeps as long between polls, so 392c3e7a answered one poll at once and measured the pause, before it ran the statement.

We keep only the cookie. Anything else fails, and says that the first has acted. dbt does not retry a statement that has failed.

| Option | Why not |
|---|---|
| The end's cookie proves that the second is meant | A reply that is cut off after its headers leaves the cookie, and dbt retries |
| No cookie proves a retry, since a proxy's error page wipes it | That page may have answered the second hook itself |
| The gap alone | With `poll_interval: 0` a retry comes at once |
| The gap and the measured pause | With `poll_interval: 0`, a torn reply or a 504, and the next poll 0.6 s late, an insert acted twice in three tries of three. A sick proxy brings the loss and the delay together |

The price is that a doubled hook, which runs on Spark, is refused over HTTP.

## How long a poll is held

We first held each for 20 s, to spare dbt its sleep of 5 s. But dbt first looks at `query_timeout` after its second poll, so a limit of 1 s let a statement run for 40 s, and dbt's suite caught it.
The first is now held for 4 s, and later ones for a quarter of the statement's age. A statement of over 4 s so ends more often during dbt's sleep, as any may on Spark.

## Results

On ab048bc7, which still measured the pause, with dbt-core 1.11.7, and dbt-spark 1.11.1 and dbt-adapters 1.24.6 from their source. An empty module stood in for `sqlparams`, which only ODBC uses.
Clients used a follower of a local pool with two workers of two slots, all on four cores of a loaded machine. A proxy gave HTTPS and lost the replies.

| Suite | Result |
|---|---|
| Two nights of seeds, views, three kinds of incremental model, a snapshot and tests, over the binary port and over HTTPS | 16 of 16 each |
| Over the binary port, with the leader killed in the second night's `INSERT` | 16 of 16 each |
| Over HTTPS with the last poll of each new `INSERT` lost, and that again with the leader killed in one | 16 of 16 each. Seven tables had the same counts of rows in all five runs |
| jaffle-shop-classic, over the binary port, and over HTTPS with polls lost | 28 of 28 each |
| dbt-spark's functional suite, with the profile `apache_spark` | 76 passed, 3 failed, 71 skipped, in 144 s |

The three failures are of empty seeds, which need a later dbt-core than we could install. Spark 4.1.2 had 70 passed, 3 failed and 70 skipped, of the suite's version 1.10.3. We did not run it on this one.
A poll cannot be lost on the binary port without its socket, which dbt does not open again.

With PyHive, on the warm pool:

| Statement | Median |
|---|--:|
| `SELECT 1` | 8 ms |
| `SHOW TABLES` | 10 ms |
| A sum over one small file | 72 ms |
| An `INSERT` of one row | 158 ms |

The night at scale 0.1, in alternating turns, with all 80 answers right each time:

| Beside it | Seconds |
|---|---|
| No connection | 9.5, 6.7, 7.6, 8.5 |
| 200 idle connections | 8.6, 7.4, 8.2, 8.3 |
| 200 that together send 20 of `SELECT 1` or `SHOW TABLES` a second | 8.5, 7.3, 7.2, 9.3 |

The leader's own ports refused 1,800 wrong tokens, oversized frames and random ones in 5 s, beside 400 silent sockets. `SELECT 1` meanwhile took 6 ms against 5 ms, and the leader stayed.
Silent sockets were closed after 10 s on the binary port and 30 s over HTTP, and half-sent requests after 60 s. A team's 1,001st connection was refused, and abandoned sockets freed their places within a second.

## A million rows

Five columns, 53 MB as CSV, through Hive's JDBC driver took 2.8 to 2.9 s once warm, of which the job took 0.75 s.
We had no Thrift server of Spark's. Spark 4.1.4's `collect()` of the same Iceberg table, which that server does before it sends a row, took 0.95 s on the same cores.

So the goal of twice Spark's speed is almost surely missed: the job alone, which sorts every result, takes most of that time. With `fetchSize=10000` the rows took 1.9 to 3.0 s, as the machine's load varied.
The gateway takes about 2 s of CPU, the leader 0.9 s for Base64 and JSON, and the driver 0.1 s.
We tried writing Thrift's columns straight from the CSV bytes, with no boxed values. On a new pool, its third to sixth runs took 2.8 to 2.3 s. That could not be told from the noise, and it is not kept.
Fetching several pieces at once, or as raw bytes, was not tried.
