# Shares were loose when all jobs filled the pool

[The fair order](fair-order.md) has since replaced these rules.

With weights of 3 and 1 and eight equal jobs each, the first team should end at 67% of the night.
Two small changes were tried, on three workers of a busy machine, and **neither was kept**: each
figure is one run, and none reaches the 1.15 that would count.

| Rule | Its end over what its share allows | Simulated night, clean and with losses |
|---|---|---|
| Today's | 1.41 | 1.030, 1.223 |
| While another team is owed, a job is critical only by the time in which it would leave slots free | 1.23 | 1.038, 1.192 |
| That, and a team is owed from a tenth of its work left, not a quarter | 1.36, 1.27 | 1.032, 1.207 |

The last column is the median makespan over the packed one, of `scripts/simulate contest small 9`.

In every run the heavier team had under a third of the first 3 s, before any job had been timed,
and most of the lighter team's jobs ended within a second or two of each other. So work goes to many
jobs at once, and the order of tiers is not the whole cause.
