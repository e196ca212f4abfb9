# A cancelled XPath or pattern ran on for good

**Found by** independent testers (models), on the guards between teams and on workers. `LargeArgumentsTest` then found `locate` and `substring_index`.

**How it showed.** Cancelled jobs kept a worker's slots, so another team's query never ran. Four refused queries took four of the leader's cores, and all their team's turns.

**Cause.** The JDK's XPath and string search never call back. Its matcher does only to read a character, and `(|)(|)…(?!)` backtracks without reading any.

**Fix.**

- A path that could take long on its document gets a step before each of its own, which asks for a variable. That is where it stops. The test compares 3,000 random paths with and without those steps.
- One step can still be quadratic, so a large document is searched in `LongCalls`, and the task gives up its slot at once.
- `BlindSteps` counts the ways in which a pattern can get anywhere without reading. Usual patterns have under ten, however long they are. One with more gets a look-ahead at each group, which reads the text and always holds.
  At first such patterns were refused. An independent tester (a model) showed that this refused a pattern for 30 optional fields, which matches at once. Only those with `(?x)` still are.
- A search for a long text checks between positions.

**Not chosen.** A bound on XPath's cost from its axes would refuse quick paths on documents of 5,000 nodes. Another library for either would differ from Spark, which uses the JDK's.
Taking the slot from a task that does not stop would leave its core burning, so each call was made to stop instead.

**Left.** Comparing two huge sets of nodes runs to its end after a cancel, outside the slots. Other long calls on that worker may wait for it.

**Tests.** `LargeArgumentsTest`, `StoppableXmlPathTest` and `BlindStepsTest`.
