# How far each step of a worker is from the hardware

## Method

Profiles of f699e90d by async-profiler, in a second run on warm JVMs, with blocks written as for other machines. The private night is its 24 larger jobs at scale 0.5,
deep has scale 0.3, and totals has 80 million rows into 10 million keys. Those ran in one process with their runs in memory, so they have no network.
The shared night is all 80 jobs on two real workers. The machine was a 2.1 GHz Intel Emerald Rapids under other load, on which a loop's time varies by a half.

The floors are arithmetic on what a C program measured there: a byte copied through memory costs 0.18 ns, and an independent load 0.7 ns in a core's cache,
2.6 in the shared one and 6.7 in memory. Loopback TCP costs 0.45 ns a byte. A cycle took 0.39 ns.

## Shares of the CPU, in percent

| Step | Shared night | Private night | Deep | Totals |
|---|--:|--:|--:|--:|
| Decompressing pages | 5 | 13 | 11 | 6 |
| Decoding them | 4 | 8 | 2 | 6 |
| Writing blocks | 16 | 21 | 35 | 30 |
| Reading blocks and stripes | 8 | 6 | 10 | 7 |
| Bringing keys together in a gather | 6 | | | |
| Aggregates | 17 | 19 | 11 | 17 |
| Joins | 9 | 5 | 12 | |
| Sorts and windows | 10 | 9 | 9 | 5 |
| Encoding the output | 4 | 3 | | 5 |
| *Core-seconds* | *47* | *50* | *45* | *7.3* |

On 220 machines, where every shared table is gathered, the gathers took 30% of the slots' CPU, at 85 ns a row, and the scans before them 36%, at 100.
Moving bytes is outside these figures, and is about a third of a real pool's CPU.

## Floors

| Step | Takes, ns | Floor, ns | Reached | The floor is |
|---|--:|--:|--:|---|
| Snappy, a value of totals | 5 | 3.5 | 70% | Two loads that wait for each other, since a tag says where the next is |
| Decoding a row of totals | 4.9 | 1.8 | 37% | Copying its 10 bytes |
| Hashing, packing and scattering it | 12 | 2.7 | 23% | Two loads from the core's cache, and 7 bytes to memory |
| Making it dense | 8.5 | 3.4 | 40% | Reading 7 bytes back, and three such loads for a counting sort |
| Reading it | 4.6 | 1.6 | 35% | Copying 5 bytes, and one load |
| Finding its group and adding | 14 | 2.8 | 20% | A slot, a key and two states, in the core's cache |
| Encoding a URL as symbols | 146 | 34 | 23% | Two loads for each of 24 symbols |
| Decoding it | 58 | 17 | 29% | One load for each |
| Copying a long string into its bucket and out | 53 | 27 | 51% | 75 bytes through memory, twice |

No step has over a third of any workload, and most are at a quarter to a half of their floors. So a quarter less CPU needs a gain in nearly all of them.
[What was then gained](cheaper-strings.md) takes encoding a URL to about 31% of its floor, and decoding it to 48%.
