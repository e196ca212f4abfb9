# The text 999 exceeded the parameter 1000

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), reading the manual's caveats
- **Test:** `DigitParametersTest.otherDigitsAreNotTakenForTextInSilence`

## How it showed

With 1000, `code > $least` kept the text `999`. With 100 and `99`, the job failed and named the casts.

## Cause

`AmbiguousDigits` exempted parameters of four digits or more, since 2026 may be the start of `20260131`.

## Fix

The exemption is gone: any text of digits alone is checked. `2026-01-31` beside 2026 is still compared as text.

A row group's bounds do not tell the lengths of its values, so they no longer skip it. The leading condition tests the length, which a partition's one value decides.
