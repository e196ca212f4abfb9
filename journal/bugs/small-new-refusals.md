# Four kinds of valid query were newly refused

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the fixes to SQL and files
- **Test:** `ExpectedRowsTest`, `DigitParametersTest.aNumberFindsItsFolders`

## How it showed

`format('{:>05}', 7)`, `CASE $m WHEN 'all' … WHEN amt`, `month IN ($m, 'all')` and `10000000000000 % 3::DECIMAL(38, 30)` failed. 0.2.0 answered them.

## Cause

Each came with a fix that was too wide: zeros were refused beside any alignment, every text of a test was cast, and both sides of a remainder were cast to one scale.

## Fix

Only `<` is refused beside zeros. In a test of equality, a word that is no value of the type stays text. The remainder's kernel takes two scales, row by row, and is exact.
