# An exchange in two levels

## The question

A worker's requests grow with the pool. Two levels give it about twice the square root of the pool as peers, and move every byte twice. Where does that pay?

## What was built

`Relays` cut a further stage after a complete exchange. Each split read one wide range of buckets from one group of producers, and combined partial aggregates. A reader then
asked one relay of each group. It was an ordinary logged stage, so faults needed nothing new. It is at 12ce9c70, where `-Ddaybreak.relayBelow=BYTES` on the coordinators gives
it to aggregates, tops and windows with less than that for each pair of workers. **It was removed.**

## What a request costs

On 220 machines (db0c7c3a) a worker's machine used 12.6 s of CPU outside our processes for totals, and 14.4 s for a night. The night moved fewer bytes, in 3,500 more requests.
From that, and the rig below, we estimate 1.1 ms for a request and 8 s for a GB. So a request costs as much as 140 kB, and relays can pay only below about 120 kB a pair.

## The races

`scripts/exchange-cost`, in CPU seconds of one run on a busy machine, with the first round in brackets. Two levels cost at least twice the figure for 25 peers.

| Load | Direct, 600 peers | Twice 25 |
|---|--:|--:|
| `night` | 2.6 (8.3) | 2.7 (7.0) |
| `single` | 2.4 (9.0) | 1.5 (3.6) |

Eighteen real workers of 512 MB shared four cores at a load of 70, and totalled 10 million rows, cut 32 times as finely as usual. Each is one warm run, and its time says little.
With a worker wiped, one paused and the leader killed, the answers of owners and of two levels were right too.

| | Time, s | CPU, s | Requests | The exchange's MB |
|---|--:|--:|--:|--:|
| Direct | 6.9 | 18 | 895 | 60 |
| Owners | 9.3 | 24 | 415 | 67 |
| Two levels | 6.4 | 18 | 265 | 91 |

The owners' run also repeated a third of its scan, whose tasks were taken for late.

On 220 machines (e3b1aead), with a limit of 150,000 bytes, the second night took 49.0 s against 52.8 and 49.4 without relays, which is within the noise.
**Only four exchanges of the night qualified.** Their requests fell from about 3,200 to 6,100 each to 1,000 to 2,100, and those of the night by 2%.

## Why so few

A stage already runs on no more workers than give each task [2 ms of work for each peer](large-pools.md). So a small exchange has few readers, and a wide one has over 150 kB a pair.
That rule holds on 600 workers too, where two levels have not been tried. What they gain in first rounds, idle workers now get by connecting ahead of need.

## What stayed

Relays needed the leader to name only the holders of the splits that a task reads. That helps every task that reads a run away from its holder, which used to ask all holders of the stage.
In a night on 220 machines we put those at a fifth of the requests. A worker's requests fell from 4,443 to 2,699 between db0c7c3a and e3b1aead, without owners, but with other changes too.
