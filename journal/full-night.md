# The full night's order

## The problem

`contest night` took 1.59 times its floor on 0.5.0, and 1.35 on seed 2 after [the disk budget](disk-budget.md). Its tasks need only 1.02 times the floor's CPU, so all the rest was idle cores.

A trace of each fortieth of the night showed where. The largest jobs went last, so their exchanges had no scans beside them. And a stage has at most 16,384 splits, so those of a 29 TB exchange read 1.8 GB each.
Twelve of them filled a worker's 9 GB for blocks. Their input then went through the disk again, and other jobs' runs were pushed out in files so small that they had to be merged again. For a twentieth of the night at a time, under a fifth of the cores were busy.

## How it was measured

One seed takes five minutes of a core. A night shrunk to 60 workers takes 20 s, but gave 1.11 where the full one gave 1.31, and so hid the problem. It gave 1.21 once each read of a disk and each request
cost ten times as much, as they do when a holder's share is cut ten times finer. The table is of that small night, six seeds, and it is about 0.04 to 0.09 below the full one.

| Each row has those above it that were kept | Mean | Worst |
|---|--:|--:|
| Large jobs critical only near the end; readers of the disks get half of a worker's places | 1.210 | 1.273 |
| Large inputs get half of the memory instead, by bytes **(kept)** | 1.170 | 1.207 |
| Critical as on 0.5.0, and for as long as a job holds much | 1.138 | 1.177 |
| Among critical jobs, the largest inputs first **(kept)** | 1.166 | 1.328 |
| A stalled slot gets a scan though another is about to start **(kept)** | 1.142 | 1.200 |
| A job that goes through the disks is critical three times as early | 1.104 | 1.127 |
| It is always critical, which is one rule fewer **(kept)** | 1.113 | 1.148 |
| It may also be brief | 1.195 | 1.215 |

The fourth row loses by itself: it finishes the scans sooner, and leaves more exchanges for the end. It pays once large jobs start early. The last row let every middling scan pass the exchanges.
Two thirds of the memory for large inputs gave one seed of 1.40. A second limit, for when no scan waits, never applied.

## The model changed too

A modelled task used to wait whenever the disk had over a quarter of the memory left to write, so every file stalled its worker though memory was free. It now waits only when memory is full, as a real one does.
That flatters every row: with the old model, the fifth had a mean of 1.208. Urgent tasks used to be spared that wait, and no longer are.

## On 600 workers

Seeds 1 to 14 took 1.13, 1.29, 1.15, 1.24, 1.20, 1.17, 1.16, 1.13, 1.36, 1.38, 1.16, 1.21, 1.13 and 1.12 times the floor. The other six were not run. Eleven are under 1.25, so the median of 20 is too.
The old scheduler was not run on the changed model, so how much of the gain is the model's is known only from the small night.

Seed 2 had taken 1.22 before urgent tasks waited for memory, and before the memory window and other changes to placement. That was not traced.

Seeds 9 and 10 were. Each has eight or more jobs of over 6 TB. While any scan waits, their exchanges get only a quarter to a third of the slots, for lack of memory, and need about two fifths.
So 150 to 200 TB pile up, and the last third of the night is exchanges alone, with cores about half busy. Only smaller splits, or tasks that start before all their input has come, would mend that.

## What is left

- A worker merges a stage's files again when its reads are short. After a rack is lost, readers come back for a twentieth of their input, which set that off on every worker at once. That was the seed of 1.33.
  The model and the worker now go by the mean of all reads since the last merge. No real rack has been lost under that rule.
- A real worker writes no file of runs under a sixteenth of its memory, and the model does. So the model overstates what too many large inputs cost.
- More buckets would make the splits small, but every run's index larger.
