# The worker's JVM: compile less, and fault the heap in at start

## The problem

One process ran the night's 80 queries in 150 core-seconds, yet eight workers needed about 300. A CPU
profile of the timed night on a cluster (async-profiler, all threads) showed why:

| Threads | Core-seconds |
|---|---|
| Slots | 152 |
| Compilers | 85 |
| Collector | 25 |
| Transfers and the rest | 15 |

Each of eight JVMs compiles the same code, and 24 small warm-up jobs are three jobs a worker. A worker
that replaces a lost one starts from nothing, so the night with losses pays again. All figures here are
CPU time on a 32-core machine that other work kept at a load of 45 or more; trust differences of over 10%.

## Compilation

`PrintCompilation2` on one worker showed 1,580 compilations by the optimising compiler. The costly ones
were glue, not kernels: methods that run once a batch, compiled with 2,000 to 9,000 bytes of kernels
inlined, which had already been compiled by themselves.

One worker of two slots ran 4 warm-up jobs and then 17 timed ones, with the settings of each group side by
side at the same moment:

| Settings | Slots | Optimising compiler | Whole process |
|---|---|---|---|
| Defaults | 20.4 | 6.2 | 30.5 |
| No speculation on untaken branches (`PerMethodTrapLimit=0`) | 23.3 | 7.2 | 34.1 |
| Fewer loop optimisations, no escape analysis | 22.8 | 5.4 | 32.8 |
| Higher thresholds | 21.3 | 4.6 | 30.3 |
| Less inlining (`FreqInlineSize=80`, `InlineSmallCode=600`) | 20.9 | 2.6 | 27.4 |
| Both of the last two | 20.3 | 1.6 | 25.9 |
| Second group: both | 21.8 | 1.7 | 27.9 |
| Second group: inlining at 120 and 1,000 | 22.2 | 2.2 | 29.3 |
| Second group: inlining at 50 and 400 | 23.3 | 1.6 | 30.1 |
| Second group: both, with loops promoted early and calls late in each tier (**kept**) | 20.4 | 1.7 | 26.5 |

The wrong guess was that recompilation after uncommon traps was the cost. There were only 140 of them a
worker, and forbidding speculation made both columns worse.

This is also why the engine generates no code for a query: each class would be compiled again on every
worker that the job touches.

## The collector

Young collections that copied 100 to 200 MB took 300 to 700 ms, and the same ones later took 10 to 40 ms.
The time was the kernel's, giving the old generation its pages for the first time. `AlwaysPreTouch`
moves that to the start (0.2 to 0.7 s for 3.5 GB with huge pages). `up` leaves it off when its workers
would take over half of the machine's memory, so that an idle test cluster stays small, and for
[a replacement](cold-workers.md).

Later, the collector took 7% of a warm night. Its log showed that it had grown each survivor space to a third of the young generation, for pages and
tables that live as long as a task. One worker of 2 GB on one core ran the night at scale 0.25 twice. Each group ran at once, one run each:

| Options | Collector in the second night, core-s | Young pauses of both nights, s | Full pauses, s |
|---|--:|--:|--:|
| Before | 2.7 | 8.2 | 0.9 |
| Fixed sizes, survivors of a sixth each, promotion at the second collection | 1.8 | 5.1 | 1.2 |
| That, with one thread | 1.8 | 5.7 | 1.5 |
| Second group: before | 2.6 | 8.1 | 1.1 |
| Second group: survivors of at most an eighth, and that promotion (**kept**) | 1.8 | 4.7 | 1.7 |

The second night's CPU fell from 38.4 s to 37.1. The kept options leave sizing adaptive, and so change the least for a heap that is nearly full.

## Result

On the whole night the compilers fell from 85 to 21 core-seconds and the collector from 25 to 2, with the
slots unchanged at 155.

## The cipher of HTTPS

The JDK's AES-GCM uses the processor's instructions only in optimised code, and the high thresholds kept it from being
optimised for a gigabyte. Decrypting 512 MiB in records of 16 KiB, in a new JVM with a worker's compiler options, took 14.0, 13.7 and
12.9 s of CPU on a busy machine. With a hundredth of the thresholds for `com.sun.crypto.provider` it took 0.50, 0.45 and 0.47 s,
so nodes now have that option. Peers use BoringSSL, and were not affected.

That trial had no other work for the compiler, and misled us. In a real cold night the threads that read the store took 6.2 s over HTTPS, and 0.8 s in the next. `PrintCompilation` showed why:
while the optimising compiler has a queue, methods wait in tier 2, and the two that hold the cipher's intrinsics waited there for 26 s. They are now compiled at once, with their caller waiting.
Side by side, one cold worker on one core of a busy machine, at scale 0.2, one run each:

| CPU, s | Reading the store | The whole worker |
|---|--:|--:|
| Before | 10.5 | 52.7 |
| After | 2.4 | 42.9 |
