# pandas' durations and Oracle's timestamps were ordered as text

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the clients and other tools' files
- **Test:** `MisreadTextTest.durationsAndOraclesTimestampsAreNotOrderedAsText`, `durationsOfOneWidthAreInOrder`

## How it showed

`9 days 00:00:00` came after `10 days 12:00:00`, and `31-JAN-26 08.00.00.000000 AM` after `02-FEB-26 08.00.00.000000 AM`. 0.2.0 does the same.

## Cause

`ApparentType` took both for words, so their columns had no doubt.

## Fix

It knows both forms, and a query that orders them is refused. Durations whose days have one width are in order as text, with or without a fraction, and are still answered.

If all its durations are whole days, pandas writes `9 days`. That stays text, as `9 kg` does: refusing it would refuse clean columns of labels, such as terms of payment.
