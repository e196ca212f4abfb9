# A first installation, from the manual alone

The trial used only the README and `docs/`, and no code was read until the pool was running. It cloned the
repository, ran the demo, built the package, and set up three coordinators and two workers with TLS on
loopback, over MinIO. It made a team, a token and named tables, ran jobs with parameters and `--after` on
Parquet, CSV and JSON Lines, and then broke things. The machine had 32 cores and a load average of 55 to 85.

## What worked

- The demo took 18 s from a clone and 21 s from the package, with 12 of 12 answers right.
- A night of 80 jobs, one a second, lived through a killed worker, a restart of each coordinator in turn, a
  changed weight, a drained worker and a wiped coordinator. All 80 answers were right.
- Bad data gave its file, line and column. Mistyped SQL gave its position, and a mistyped table a near
  match. A wrong token, a missing bucket and a wrong store key each gave one line that named the cause.
- `systemd-analyze verify` accepts both units; they were not run under systemd. `promtool` 2.42 accepts
  the metrics, the scrape configuration and the alert rules, and Prometheus 2.34 scraped all three
  coordinators over TLS.

## What got in the way

| What happened | What changed |
|---|---|
| A coordinator was moved to a new host, as the guide said. The certificate did not name that host. The others took it into their membership, it stayed `down`, and no log said why: the pool had lost its spare vote | A coordinator refuses to start if the certificate lacks any member's host. `credentials --spare-host` names hosts for later |
| A worker with another pool's credentials logged 2,550 lines of stack traces in 15 s | One line for each attempt, with the fix |
| `worker` with no `--host` would advertise loopback to other machines | `--host` is required |
| Mistakes in `pool.json` were told in Jackson's words, or blamed on line 1 | The key, and what it must be |
| A missing `.pem`, or `credentials` run twice, printed a Java class's name | A sentence with the fix |
| The alert for failed jobs points to `jobs`, which showed no reason | It has a `REASON` column |
| `status` said that the last stage wrote 0 rows, and `explain ID` printed each heading twice | Neither does |
| The package lacked the Python client, and the pages that its README links to | It has them |
| The guide never put `daybreak` on the `PATH`, left the credentials unreadable by the service's user, and showed a `curl` that fails with TLS | It has those steps |

The other cure for the first row is to keep the authority's key, and sign a new certificate when a
coordinator moves. But users' browsers trust that authority, so its key could then forge any site for them.
The cost of our choice is that a host that was not foreseen needs new credentials on every node.

## A command's start, again

`status` took 1.2 s with TLS, against a goal of 0.5 s. We blamed the 1,400 classes that were missing from
the AOT cache, whose rehearsal has no TLS, and rehearsed with TLS. That was wrong. What cost CPU was the
JVM's several compiler threads. These are medians of ten, taken in turn, at a load of 54:

| `status`, with TLS | Wall, s | CPU, s |
|---|--:|--:|
| As it was | 0.84 | 1.53 |
| Rehearsed with TLS; the cache grows from 32 to 44 MB | 0.74 | 1.52 |
| One compiler thread (kept) | 0.64 | 1.00 |
| Both | 0.62 | 0.99 |
| One compiler thread, and no replay of the cache's profiles (a diagnostic flag) | 0.64 | 0.90 |
| No compiler | 2.48 | 2.50 |

Afterwards, from the package, as medians of ten at a load of 58 to 62:

| | `status`, s | A tiny `submit --wait`, s |
|---|--:|--:|
| A local cluster | 0.39 | 0.53 |
| TLS and MinIO | 0.68 | 0.65 |

So with TLS, `status` missed its goal on this busy machine. It was not timed on a quiet one.
