# `CREATE SCHEMA` needed rights to a hidden namespace

- **Harm:** an unjust failure, or a wrong name
- **Found by:** an independent tester (a model), of the part "names"
- **Test:** `CatalogNamesTest.aSchemaKeepsItsLetterCaseThoughHiddenOnesAreForbidden`, `aSpellingThatTheCatalogRefusesIsNotTriedAgain`

## How it showed
`CREATE SCHEMA` failed if a REST catalog forbade even reading Daybreak's hidden namespaces. If it forbade dropping them, the first letter case that was tried for a name was used ever after.

## Cause
[The claim of a spelling](case-twins.md) forgave a refusal to create it, but not to read it. And only a drop ended it. The author of the fix found that it also outlived a creation which the catalog refused.

## Fix
A claim that may not be read counts as none. One that may not be dropped is ended by creating a second hidden namespace, which needs no further right, and the next claim takes the next pair of names.
That costs two reads, and in such a catalog two namespaces that stay. Marking the claim by a property was not chosen, since that right may be lacking too.
