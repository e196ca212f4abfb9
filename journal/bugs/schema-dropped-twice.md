# Two drops of one schema both succeeded

- **Harm:** a false statement
- **Found by:** an independent tester (a model), of the part "promise-check"
- **Test:** `CreationsTest.ofTwoDropsOfASchemaOneFails`, `soDoesOneOfALeadersTwoInARestCatalog`
- **Open:** in a REST catalog, if the other drop is another pool's or engine's, as `two-pools-drop-one-schema`. And for cascades, as `two-cascades-succeed`

## How it showed
Neither had `IF EXISTS`.

## Cause
An edit that changed nothing counted as done.

## Fix
A drop that finds no schema, and has sent nothing that could have worked, is bound again.
In a REST catalog the loser failed as `ACCESS_DENIED`, even with `IF EXISTS`, as a tester of the fix found. A namespace that has gone is now a lost race.

## Both requests on their way
An independent tester (a model), of the part "promise", found that in a REST catalog both still succeeded in 26 of 30 pairs. The loser's request got 404, which counted as success.
It cannot count as failure: a proxy that sends a request twice gives the same reply to a drop that has worked, and a dropped namespace keeps no receipt.
Now one leader's drops of a schema take turns, and each looks before it sends. That costs one more request.

A tester of that fix (a model) found that two cascades of one pool both succeed too, as in 0.4.0. By reading, one that has dropped a table takes the missing schema for its own work. No fix was tried.
