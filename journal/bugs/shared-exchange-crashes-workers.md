# A shared exchange sized its pieces by codes, not by text

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExchangeTest.aRefinedRunIsCutIntoPiecesByItsTextsLengthNotByItsCodes`

## How it showed

Three jobs that shared an exchange killed its workers, over a column of repeated text that none of them read.

## Cause

That of [sort-unpacks-repeated-text](sort-unpacks-repeated-text.md). Also, `Clusterer` cut pieces by their encoded
size, and a piece's stripes hold each row's text once the column has too many values for a dictionary.

## Fix

The same, and a piece's size counts its coded text beyond 16 bytes a row. That decodes each block's text
columns once more, and cuts more pieces where long text repeats. The cost in speed was not measured.
