# An outer -0.0 is 0.0 within a correlated subquery

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to files
- **Test:** `FileMeaningsTest`, expected to fail
- **Open**

`Domain` runs the subquery once for each distinct outer value, and the two zeros are one. It would need keys that go by bits. That has not been tried.
