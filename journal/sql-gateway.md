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

On fdeb721c, with dbt-core 1.11.7, and dbt-spark 1.11.1 and dbt-adapters 1.24.6 from their source. An empty module stood in for `sqlparams`, which only ODBC uses.
Clients used a follower of a local pool with two workers of two slots, all on four cores of a loaded machine. A proxy gave HTTPS and lost the replies.

| Suite | Result |
|---|---|
| Two nights of seeds, views, three kinds of incremental model, a snapshot and tests, over the binary port and over HTTPS | 16 of 16 each |
| Over the binary port, with the leader killed in the second night's `INSERT` | 16 of 16 each |
| Over HTTPS with the last poll of each new `INSERT` lost, and that again with the leader killed in one | 16 of 16 each |
| Over the binary port, with the first poll of each new `INSERT` kept from the gateway, and the leader killed in one | 16 of 16 each |
| Over the binary port, with the socket cut in place of the answer to an `INSERT`'s poll | **14 of 16** in that night. The model failed, and its `INSERT` had acted once. Seven tables had the same counts of rows in all seven runs |
| With the manual's profile and a team's token, on a pool with its own certificates | 16 of 16 each, once the team was also granted dbt's schema for failed tests |
| jaffle-shop-classic, over the binary port, and over HTTPS with polls lost | 28 of 28 each |
| dbt-spark's functional suite, with the profile `apache_spark` | 76 passed, 3 failed, 71 skipped, in 198 s |

The three failures are of empty seeds, which need a later dbt-core than we could install. Spark 4.1.2 had 70 passed, 3 failed and 70 skipped, of the suite's version 1.10.3. We did not run it on this one.

A network cannot lose a poll on the binary port without its socket. dbt retries on that dead socket, so no server can save the model, and it fails on Spark too.
To reach the gateway's rule for retries at all, the proxy answered the poll itself with an empty frame. One that forged such a frame in place of the gateway's last answer would make the statement run twice.

With PyHive, on a warm pool of ab048bc7, as are the other figures of this section:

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

The goal was twice the speed of Spark's Thrift server, and it is **missed**: we are about 1.3 to 1.6 times as fast.

The rows have five columns, and 53 MB as CSV. Hive's JDBC driver reads them from an Iceberg table, and checks their values.
Client and server share four cores of a busy machine. Spark 4.1.2 is that of conda-forge's `pyspark`, in local mode.

We first knew only Spark's `collect()`, at 0.95 s against our 2.8 s. But its server then needs as long again and more to send the rows, so we were about level.
A profile of the gateway had a sixth of its samples in Thrift's writes of single values, and most of the rest in making and parsing strings.

These are the last three of six or eight runs in a row, each on a new pool. The job takes 0.6 to 0.8 s of each, since it sorts every result.

| Variant | Seconds | Of those, after the job |
|---|---|---|
| Spark's server | 2.47, 2.48, 2.27 | 1.48, 1.54, 1.33 |
| Before (abc7b182) | 2.87, 2.71, 2.49 | 2.09, 1.99, 1.87 |
| The same pool, with `fetchSize=10000` and a profiler | 2.35, 2.39, 2.27 | 1.69, 1.77, 1.72 |
| That size advised by the server, columns written as Thrift sends them (`WireColumn`), and a fast parser of doubles | 1.66, 1.55, 1.53 | 0.91, 0.88, 0.82 |
| **Also three pieces fetched ahead, in place of one (`Pieces`)** | 1.58, 1.45, 1.36 | 0.84, 0.81, 0.74 |
| Eight pieces of 512 KiB ahead, in place of three of 2 MiB | 1.66, 1.69, 1.65 | 0.89, 0.93, 0.90 |
| Fields found first, and then converted column by column | 1.66, 1.56, 1.68 | 0.86, 0.92, 0.93 |
| The same, with the columns in parallel | 1.66, 1.55, 1.61 | 0.86, 0.83, 0.82 |

The last three are not kept. An earlier try of `WireColumn` alone could not be told from the noise. Fetching ahead gains little on loopback, and was not measured with a remote store.
It makes an open large result count for 8 MiB of its team's memory, in place of 4.7.

We then alternated the three servers for three rounds of three runs, after six to warm up. Other work now used the same cores, with a load of over 100 on 32.

| Server | Median, s | Range |
|---|--:|---|
| Before (abc7b182) | 3.45 | 3.22 to 4.52 |
| After (fdeb721c) | 2.27 | 1.92 to 2.89 |
| Spark | 2.92 | 2.42 to 4.37 |
| Spark, with `fetchSize=10000` | 3.36 | 2.35 to 3.65 |

What is left is the sort, and text: workers print numbers that the gateway parses again, and the leader wraps them in Base64 and JSON. Workers could write Thrift's columns themselves. That was not tried.
