# A table was created in a schema that had been dropped

- **Harm:** a wrong answer
- **Found by:** an independent tester (a model), of the part "promise-check"
- **Test:** `CreationsTest.aSchemasDropStopsACreation`, `CreationsTest.aCreationStopsASchemasDrop`

## How it showed
`DROP SCHEMA` and a running `CREATE TABLE AS` both succeeded. The next schema of that name had the table. In a REST catalog the creation failed, but as `ACCESS_DENIED`.

## Cause
A warehouse looked for the schema only at binding. A REST catalog's 404 counted as a refusal.

## Fix
See `FolderSchema`. A creator leaves a file and then reads the schema's. A dropper marks the schema as closing, and then spoils the condition of each creation that it finds.
A new table costs a write, a delete, a read of the schema and a listing of its names more.

## Not chosen
A second look just before the commit only shortens the race. Rewriting the schema's file at each creation makes creators race each other, and leaves that file in other engines' namespaces.
