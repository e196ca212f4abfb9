# A schema's lost request gave `OUTCOME_UNKNOWN`, and a late one revived it

- **Harm:** an unjust failure, and a false statement
- **Found by:** an independent tester (a model), of the manual
- **Test:** `CatalogRacesTest.aSchemasRequestThatIsSentAgainActsOnce` and `soDoesItsCreation`
- **Open:** in a catalog that ignores keys, as `lost-schema-request-is-unknown` and `late-request-revives-schema` in `CatalogKnownIssuesTest`

## How it showed
In a REST catalog, `ALTER SCHEMA` and `DROP SCHEMA` failed after one lost request. `CREATE SCHEMA` sent another, and the first could land after a drop.

## Cause
None of the three takes a condition, and a namespace cannot be renamed.

## Fix
All tries of a statement share one `Idempotency-Key`. A drop or a change is sent again only after a trial, of four requests, has shown that the catalog heeds keys.
Iceberg's own server does, and a gateway may strip the header, so what a catalog says of itself is not asked.

## Without keys
Take two histories. In one the request is lost. In the other it is held, and lands after later statements. Until then every reply is the same.
A statement that succeeds in the first therefore acts twice in the second. These were worked through, and not built:

| Way | Why not |
|---|---|
| Wait 15 minutes, until no call can land, or make later statements on that schema wait | It is right, but one lost request then stops `DROP SCHEMA s; CREATE SCHEMA s` for that long, where a second run now succeeds at once |
| Keep the true properties under numbered keys, and repair | Other engines see the undone value meanwhile, and their own changes cannot be repaired |
| Keep a successor from a late drop by a hidden table in it | It guards only Daybreak's successors, and blocks other engines' drops |
| Hide a schema until a second request confirms it | Two plain creations that race cannot tell each other from a late one, and both succeed |
