# A bare JSON number such as `1e16` was taken for a code

- **Harm:** a valid query was refused
- **Found by:** an independent tester (a model), comparing 0.5.0 with Spark 4.1.4
- **Test:** `OneTypeTest.aValueHasTheSameTypeAtAnyDepth`, `aRefusalNamesTheSignOfACurrency`

The doubts of CSV, where `12e3` and `1.10` may be labels, were put to JSON too. There a label has quotes, and nested numbers had never been doubted. Now no bare number is.

The same tester saw that the refusal of `$1250.75` advised `decimal_mark`, which cannot help. It now names the sign.
