# CREATE SCHEMA needs rights to a hidden namespace

- **Harm:** an unjust failure, or a wrong name
- **Found by:** an independent tester (a model), of the part "names"
- **Test:** `CatalogKnownIssuesTest`, expected to fail as `schema-claim-needs-rights`

## How it showed
`CREATE SCHEMA` fails if a REST catalog forbids even reading Daybreak's hidden namespaces. If it forbids dropping them, the first letter case that was tried for a name is used ever after.

## Cause
`SchemaSpelling` forgives a refusal to create its claim, but not to read it. A claim that cannot be dropped stays, and decides each later spelling. The test shows only the first.

## Fix
Open. None has been tried.
