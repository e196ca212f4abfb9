# The night on 220 workers

## The question

[On 600 workers](pool-of-600.md) the long night took 3.3 times as long as on 30. Turns at a full store and longer tasks have been added since, and have run on only eight real workers.
One machine cannot hold 220 workers that do real work, and the simulator did not predict that run.

**How much of the gap did those changes close, and what do the night, its small jobs, totals and deep still lose against the control?**

The smallest pool that has shown the gap has 220 workers. They are five to a machine, as they were on 600. A first round on 210bd811 says what to mend.
