# A rollback by a property did nothing

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the specifications
- **Test:** `AcceptedClausesTest.aPropertyThatIsACommandInSparkIsRefused`

## How it showed
Setting `current-snapshot-id` succeeded and kept the bad rows. Spark rolls the table back.

## Cause
Four names that are commands to Spark were stored as plain properties.

## Fix
`ALTER` refuses them by name.
