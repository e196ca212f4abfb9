# In Spark's dialect, an empty string in a JSON array was a null element

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `FileMeaningsTest.toSparkAnEmptyStringMakesItsArrayNull`

`[1, "", 3]` was read as `[1, null, 3]`, so `explode` gave three rows where Spark gives none. An earlier fix had taken the rule for fields to hold for elements.

Spark 4.1 gives up the whole value of the nearest field, through any nested arrays, and keeps the other fields. The reader now does the same, for one more copy of each array in that dialect.
