# A number as a parameter was compared as text with folders such as month=09

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), connectors
- **Test:** `DigitParametersTest`

## How it showed

With `parameters={"m": 9}`, `month = $m` and `month >= $m` found no row, and `month <= $m` all twelve months.

## Cause

A parameter is a string literal. Such a column became a number only after a type error, and text beside text raises none.

## Fix

`NumberParameters` compares as numbers when a parameter is written as a whole number, and the folders' digits have one width.
A literal `'9'` is still text. So is a parameter beside folders of several widths, where 7 and 007 may differ, and beside a text column inside the files.
