# An insert into several tables failed half done

- **Harm:** lost data
- **Found by:** an independent tester (a model), of reports; and those of the journal and the operator
- **Test:** `SeveralInsertsTest`, `SparkChangesTest.aDefinitionIsFollowed`, the case `script-turns`

## How it showed
One statement moved rows from one partition to another. Its second insert took the first for a rival, and the rows were in neither. A real rival, or an upgrade, also stopped it half way, with the advice to submit it again.

## Cause
All inserts were bound before the first commit, and none could be bound again, since that would have read other rows.

## Fix
The turn logs what the statement read (`Inserts`). The inserts that are left are bound again, for today's targets and those snapshots, with the same clock.
An insert that reads its target still fails if a rival has changed the rows that it reads or replaces. Checking only the replaced ones was tried, and a tester doubled rows with it. The statement's own commits carry a mark, and do not count.
It also fails if a source's columns, a stored view or plain files have changed. The message then says which inserts to leave out.

Ignoring own commits without binding again does not work: an overwrite names the files that it removes, and would miss an earlier insert's.
The cost is that an insert which meets an earlier one's commit is computed twice.
