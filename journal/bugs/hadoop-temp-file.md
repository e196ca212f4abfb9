# Hadoop's temporary file made a table unusable

- **Harm:** misleads
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `IcebergFolderTest.aTemporaryVersionWhoseNameBeginsWithDigitsIsNoCatalogs`

## How it showed

One temporary name in 43 begins with eight digits, and the table was then refused as a catalog's.

## Cause

`NUMBER-UUID` was matched loosely.

## Fix

It takes a number and then a whole UUID.
