# A cached view's clock hid rows that its script had written

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the later fixes to scripts
- **Test:** `ViewMeaningsTest.aCachedViewSeesRowsThatItsScriptHasWrittenSince`
- **Open:** after a write or a `REFRESH`

0.4.0 was right here. Once each statement had its own clock, a cached view was made to keep that of its `CACHE`, but it still reads its tables as they are now.
Spark caches it again, with a new clock, after a write to its table, a `REFRESH` or a `CLEAR CACHE`. Only the last is mended.
The rest needs a write to change its session. Keeping the clock was not undone, since without it "insert the batch, then delete older rows" empties a table.
