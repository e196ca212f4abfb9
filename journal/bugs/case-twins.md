# Tables and schemas got twins in another letter case

- **Harm:** a wrong answer
- **Found by:** independent testers (models), of the parts "tables" and "clients"
- **Test:** `CreationsTest.aNameIsFoundInAnyCase`, `CreationsTest.ofTwoCreationsThatDifferInCaseOneFails`

## How it showed
`CREATE TABLE IF NOT EXISTS orders` beside `Orders` made a second table, and the rows were split. So did schemas.

## Cause
Five lookups had their own rules, and most tried only the written spelling and lower case.

## Fix
`Directory.spellings` and `speltSchema` serve them all, and list names when those two are absent. In a warehouse, racing creators of two spellings stop each other as a schema's drop stops them.

A tester of that fix still got twins from two racing `CREATE SCHEMA IF NOT EXISTS`. For schemas, and for a REST catalog's tables, the leader now creates one spelling at a time, and looks for others first (`NewSpellings`).
Two pools can still race. A fence in the store was not chosen: a schema's folder counts as a schema before its file is written, so a first, empty file would make it appear and vanish.
