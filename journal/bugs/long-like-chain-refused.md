# A chain of some hundreds of `LIKE`, `BETWEEN` or `::` terms is refused

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to SQL
- **Test:** `LongChainsTest.theParsingOfAChainOfLikesCanBeStopped`

## How it showed

The manual allows 1,000 terms in a chain. On a busy machine, `s LIKE '3%' OR s LIKE '4%' OR …` took 0.2 s with 200 terms, 1.4 s with 400 and 10.6 s with 600.
With 900 it was refused after 4 s: "Planning this query could not be stopped when it passed its budget". Terms such as `s::INT <> 3` were refused from 600.
0.2.0 refuses 990 too. With each term in parentheses, 900 take under half a second.

## Cause

For each such operator, Calcite's `PrecedenceClimbingParser.partialParse` walks a linked list once for each token. It never calls `Interrupts.check`,
so the first attempt cannot be stopped, and the query is not given the longer second one.

## Fix

[Daybreak's own grammar](../own-grammar.md) reads a chain in a loop, and looks at the budget as it enters each rule.
