# The race with Comet, in three rounds

## The question

[One round](pool-of-220.md#twins-of-slow-scans-and-the-race-with-comet) on 48 two-core machines gave 4.5 times Comet, before the rules for tails, nicer tasks and the changes to strings.
One machine has no network, which is where the engines differ most.

**In three alternating rounds on a fresh seed, what are the ratios for the night with losses, for private tables and for deep? How long does totals take, and what does HTTPS cost?**
One pool of 48 runs the nights, and another the rest.
