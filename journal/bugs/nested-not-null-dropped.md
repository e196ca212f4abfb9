# A field's NOT NULL was dropped

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of public reports
- **Test:** `SparkChangesTest.aDefinitionIsFollowed`

## How it showed
`STRUCT<id: INT NOT NULL>` took nulls.

## Cause
The reader of types dropped a field's `NOT NULL` and comment.

## Fix
A new column keeps both, at any depth. A change of type that has one is refused.
