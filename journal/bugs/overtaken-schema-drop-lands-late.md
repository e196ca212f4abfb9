# `DROP SCHEMA` succeeded while its request was on its way

- **Harm:** a false statement
- **Found by:** an independent tester (a model), of the part "catalogs"
- **Test:** `LateSchemaRequestsTest.aDropThatAnotherOvertakesIsNoSuccess`
- **Open:** if another pool, engine or leader drops it, as `overtaken-schema-drop-lands-late`

## How it showed
In a REST catalog, a drop's request got no reply, and a second `DROP SCHEMA` succeeded. So did the first. Its request then dropped a new, empty schema of that name.

## Cause
The note of the request went with the schema, and a schema that is gone was taken for the request's work. [Waiting for a lost request](lost-schema-request-is-unknown.md) made that window 15 minutes long.

## Fix
The leader remembers the notes that it drops. Their statements end as `OUTCOME_UNKNOWN`.

Another engine's drop gives the same replies as the request's own arrival. Only waiting 15 minutes after every drop whose reply is lost would cover it, and that was not built.
