# A chain of 1,000 terms was refused, and a shorter one could fill the stack

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to SQL; the stack by the author of the fix
- **Test:** `SqlCompilerTest.takesAChainOfJustTheStatedLength`, `refusesAChainThatIsTooDeepBeforeItBindsATerm`

## How it showed

The manual allows 1,000 terms in a chain of `AND`, `OR` or `UNION`, but so many were refused. With the limit mended, such a chain in a `WITH` query or in a
`SELECT` list ended in a `StackOverflowError`, depending on what the JVM had compiled.

## Cause

The limit was on the depth of the whole parsed tree, which also counts the first term and the query around the chain. `TableNames.timesRead` and `Shapes` recursed for each link.

## Fix

The parser counts a chain's own terms, and the tree may be 100 deeper. Those two walks are loops, and a coordinator plans on a stack of 8 MiB.
A chain of 1,000 `EXCEPT`s is beyond the depth of a plan, and in a local run still filled the stack before it was refused. Its operations are now counted before any is bound.
