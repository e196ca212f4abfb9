# `//` gives a fraction of a stored sum of integers

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the connectors
- **Test:** `AcceptedClausesTest.aStoredSumOfIntegersIsAnInteger`, expected to fail
- **Open**

A sum of integers is a `HUGEINT`, which a table keeps as `decimal(38, 0)`. `3 // 2` is then 1.5, as it is in DuckDB for that decimal. In a table of DuckDB's own it is 1.

The table is the same as one of a declared `DECIMAL(38, 0)`, so no rule for `//` is right for both.
A fix must record the type in the table, follow it through `ALTER`, and give it to every scan. That has not been tried.
