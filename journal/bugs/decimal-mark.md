# `decimal_mark` made numbers of addresses, and merged versions

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `MisreadTextTest.aDecimalMarkMakesNoNumberOfAnAddressOrAVersion`

## How it showed

`192.168.10.101` became 19216810101, and the versions 1.1 and 1.10 became one.

## Cause

Groups could have two or three digits anywhere, for India's sake. The check of versions was off whenever a mark was declared.

## Fix

Groups have three digits, or India's form with commas. The check of versions is off only for a decimal comma.
