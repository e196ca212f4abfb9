# A temporary view could not read a stored view by its schema

- **Harm:** a failure
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `SessionAnswersTest.aTemporaryViewReadsAStoredOneByItsSchema`

`CREATE TEMP VIEW u AS SELECT a FROM prod.v` failed with "The catalog has no table prod.v". No release had this.

A temporary view records the names that were not temporary at its creation, and then sees no definition of such a name. Stored definitions go by qualified names, so they were hidden too.
It now records only names that a temporary definition can take.
