# Nothing could be created where a staged table keeps its folder

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the part "specs"
- **Test:** `CatalogTraitsTest.aStagedTableGivesUpItsFolder`

## How it showed
Behind a gateway with Lakekeeper's rule, every creation failed with 409. No real Lakekeeper was run.

## Cause
The wanted name is staged to learn its folder, and the table is then made there under another name.

## Fix
After a conflict, the wanted name is staged again in another folder, which frees the first.

## Not chosen
Guessing the folder from the namespace's location: only the catalog knows its rule.
