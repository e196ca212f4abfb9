# The one worker that stayed cut off kept the healthy ones out of use

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to slow links
- **Test:** `CutWorkersTest.thoseThatStoodAsideComeBackTogether`

## How it showed

Four workers were cut from each other, and three healed. The fourth was the only one in use for minutes, while the others got terms of 60, 120 and 240 s. Every answer was right.

## Cause

Since [`cut-workers-crawl`](cut-workers-crawl.md), the last worker in use prevails until any two exchange data. The others came back one at a time, and so never did.

## Fix

Their terms end together, and start again from the shortest once two have exchanged data. In one run of the tester's script, the cut worker was alone in 2 of the last 45 looks.
The workers were still set aside often, for 2 to 16 s. With all four cut, five jobs took 63 and 35 s on a loaded machine, against 27 and 28 s before.
