# Polars' Int128 was read as text

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the clients and connectors
- **Test:** `DataFramesTest.anIntegerOf128BitsIsNoText`

## How it showed

9 was ordered after 256.

## Cause

Polars stores it as 16 bytes with no annotation, which are text if they happen to be UTF-8. Only `ARROW:schema` says that they are an integer.

## Fix

Such a column is of a type that cannot be read, so a query that uses it is refused.
