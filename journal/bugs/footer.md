# A chunk of another physical type than its schema's was read as garbage

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `DoubtfulFootersTest.aChunkOfAnotherTypeThanTheSchemasIsDamage`

## How it showed

With the schema changed from INT64 to INT32, the values 5 and 6 were read as 5 and 0.

## Cause

The chunk's own type was never looked at.

## Fix

The two must agree, or the footer is damaged.
