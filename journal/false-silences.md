# Three false silences on 220 machines

In one turn of six, the leader gave one worker up three times, and a second fell behind once. The build had just made its tasks nicer, so we suspected a nice thread that held
the control lock, or that was slow to reach a safepoint. The nodes' logs had not been kept.

## It was very likely the host

The driver runs a router on each machine, in a process of its own, whose work goes with the bytes that it relays.

| CPU, s | The router | The worker | The whole machine |
|---|--:|--:|--:|
| That night, the median machine | 0.6 | 14.6 | 24.4 |
| The silent one | 2.6 | 12.1 | 34.0 |
| Totals, the median | 0.9 | 12.1 | 23.4 |
| The silent one, and the one that fell behind | 2.4, 2.4 | 7.4, 8.1 | 25.9, 27.7 |

In totals those two received under two thirds of the median's bytes. No other machine's router passed 1.2 s in any of the six turns' 18 nights and totals. They read nothing from disk, so they were not paging.
A thread that waits for a lock or a collector makes no other process use more CPU, but a host that stalls a virtual core does. So giving the workers up was right, and nothing was changed in how silence is judged.

Nicer tasks made heartbeats more regular, if anything. In first nights, the median worker's longest gap beside a stage's last tasks was 0.55 to 0.62 s with them, and 0.69 to 0.75 s without.

It was not reproduced. A cause inside the guest's kernel, such as compacting memory, is not ruled out.

## Telling the next one apart

The thread that answers pings now times itself (`StallWatch`). A worker that is asked to register again sends its longest recent stall, with the collector's time, the thread's time running,
waiting for a core and in the control logic, and the machine's stolen time. It becomes an event of the pool, since a node's log is the first thing to be lost.

## What it showed on 450 machines

In two turns, workers logged 70 stalls of a second or more. All but one came within 17 s of a new pool's first job. Collecting garbage took 0.2 s of any at most, and the control logic 0.6 s.
Typically the thread ran for 0.1 to 0.2 s, and waited about seven times as long for the one core. It was probably decoding its first orders in cold code, beside the compilers, the handshakes and the worker's practice.
One stall reached 3.6 s, on a machine whose host took 1.1 s of that. Its worker was given up for 0.8 s, which cost one task.

That is a second cause, and is [not mended](../docs/known-issues.md). The cure is to decode and obey orders on another thread, and let the link's own send signs of life meanwhile.
