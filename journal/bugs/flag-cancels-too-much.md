# `f OR NOT f` is true for a null in more shapes than in Spark

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `SessionAnswersTest`, expected to fail
- **Open**

`Negations.alternatives` came with [the fix for negated flags](negated-in-flag.md), to follow a simplification of Spark's. It also fires for a correlated `IN`, and for one within an `AND`, where Spark gives the standard's answer.
And `CallBinder` compares shapes without a lambda's parameters. No fix has been tried. Undoing the rule would make the plain shape wrong again.

The same tester found `not-passes-cache`. In all, 30 of 500 random queries of flags differed from Spark, 5 of them newly.
