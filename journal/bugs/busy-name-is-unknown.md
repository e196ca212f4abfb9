# Many changes of one name gave `OUTCOME_UNKNOWN`, with no fault

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the part "core"
- **Test:** `ScriptsInCatalogTest.aChangeThatLosesOverAHundredRacesIsInNoDoubt`, `S3RepliesTest.aConnectionThatIsClosedAfterAFailedConditionLeavesNoWriteInDoubt`, and `busy-name-is-unknown` on real processes

## How it showed
Of 128 scripts that replaced one view at once, 13 ended so.

## Cause
After 11 lost races a call gave up for a pause, and the leader took every failed call for a lost reply. Once 100 others had changed the name, the receipts could no longer clear that doubt.

## Fix
The last round now only looks, since even a refusal may answer a proxy's second copy. The call then reports that it surely had no effect.

Binding the statement again was not chosen: it has ten tries, and a catalog that answers with conflicts for a while would use them up.

## A second cause
After that fix, a tester (a model) still saw 15 to 18 of 128 end so on plain MinIO, in four rounds of four. The log had thousands of dropped connections, which count as lost replies.
A bare socket confirmed the tester's guess: MinIO of January 2025 closes the connection after each 412 to a PUT, and for a small body does not say so. The client sent its next request there.
Earlier tests had a proxy in between, or another server.

Now a connection that has answered 412 is discarded (`FailedConditions`), which costs a new connection for each lost race. On a loaded machine, 75 of the 128 statements were
still running after two minutes without this. With it all succeeded, in a run of 17 s.

Sending a write again when a reused connection closes was not chosen: a store that acts and then dies looks the same. A reply that is really lost still gives `OUTCOME_UNKNOWN` once 100 others have changed the name.
