# Tables and schemas got twins in another letter case

- **Harm:** a wrong answer
- **Found by:** independent testers (models), of the parts "tables" and "clients"
- **Test:** `CreationsTest.aNameIsFoundInAnyCase`, `CreationsTest.ofTwoCreationsThatDifferInCaseOneFails`
- **Open:** as `append-loses-to-other-case`, at the end

## How it showed
`CREATE TABLE IF NOT EXISTS orders` beside `Orders` made a second table, and the rows were split. So did schemas.

## Cause
Five lookups had their own rules, and most tried only the written spelling and lower case.

## Fix
`Directory.spellings` and `speltSchema` serve them all, and list names when those two are absent. In a warehouse, racing creators of two spellings stop each other as a schema's drop stops them.

A tester of that fix still got twins from two racing `CREATE SCHEMA IF NOT EXISTS`. For schemas, and for a REST catalog's tables, the leader now creates one spelling at a time, and looks for others first (`NewSpellings`).
Two pools could still race, as could a late request. And appends that raced to create a table in several cases now failed, since each had written to its own folder. These followed:

| Race | Rule | Test |
|---|---|---|
| A REST catalog's tables, views and renames | An unpublished name has digits of the folded name. A creator withdraws those of other spellings, then looks for twins, then publishes. Transits go by the folded name | `CatalogRacesTest.norIfTheyAreMadeAtOnce` |
| A warehouse's schemas | A creator claims its spelling in `_spelling-NAME.json`, after spoiling the condition of the last claimant's write | `CreationsTest.soDoesOneOfTwoPoolsSchemas` |
| A REST catalog's schemas | No request can be spoilt there. So all take the spelling of whoever first made a hidden namespace, and the catalog lets one win | `CatalogRacesTest.twoPoolsMakeOneSchemaOfTwoSpellings` |
| Appends to a new table | A job takes the spelling that an unfinished job of the pool has (`NewTables`) | `ScriptsInCatalogTest.appendsThatRaceToCreateATableInSeveralCasesAllSucceed` |

A first, empty `_schema.json` in place of the claim was not chosen: a local folder counts as a schema before its file is written, so every new schema would appear and vanish.

It costs one more listing for a catalog's new table, and a few requests for a new schema. A submission that was refused can decide the spelling for a minute.
An append still fails if another pool, or a statement, creates the table in another case while it runs: its files are in the wrong folder (`append-loses-to-other-case`).
Three ways were worked through, and not built. Running the job again needs a change of its logged output, by which its trail, its grants and its sweeps go. Committing its files where they lie
puts them outside the table's grants, expiries and drop. And a statement that took the job's spelling would make a table of another name than it says.
