# A manifest or a list that was cut short read as empty, and an append dropped every earlier row

- **Harm:** lost data
- **Found by:** an independent tester (a model), connectors
- **Test:** `IcebergDamageTest.aFileThatIsCutAnywhereIsNotReadAsAShorterOne`

## How it showed

With one byte missing, a count succeeded without the file's rows, and an append committed a list without them.

## Cause

Avro's reader takes a cut block for the end of the file.

## Fix

`AvroFile` walks the blocks to the last marker. A cut between blocks shows in a manifest's length and counts, and in the
snapshot's totals for a list. So a table whose totals are too high is refused too, as is one that this bug has damaged.
A manifest's length alone is not trusted, since tools that move tables leave it wrong.
