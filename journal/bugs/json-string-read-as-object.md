# `->>` parses a string that lies among objects

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to files
- **Test:** `FileMeaningsTest`, expected to fail
- **Open**

Where a JSON place holds both, a string is read without its quotes, so that `p.w = 'none'` works. `p.w ->> 'q'` then fails on it, or looks into it if it spells JSON. DuckDB gives null.
Keeping the quotes would silently break that comparison, since there is no JSON type. `JsonTexts` now supplies the file's text for a field or an element that is written in the call.
It does not follow a text through an alias, nor know a whole column of this kind.
