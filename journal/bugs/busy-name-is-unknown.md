# Many changes of one name gave `OUTCOME_UNKNOWN`, with no fault

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the part "core"
- **Test:** `ScriptsInCatalogTest.aChangeThatLosesOverAHundredRacesIsInNoDoubt`

## How it showed
Of 128 scripts that replaced one view at once, 13 ended so.

## Cause
After 11 lost races a call gave up for a pause, and the leader took every failed call for a lost reply. Once 100 others had changed the name, the receipts could no longer clear that doubt.

## Fix
The last round now only looks, since even a refusal may answer a proxy's second copy. The call then reports that it surely had no effect.

Binding the statement again was not chosen: it has ten tries, and a catalog that answers with conflicts for a while would use them up.

**Open** on real processes, with no test yet. After the fix, a tester (a model) still saw 15 to 18 of 128 end so on plain MinIO, in four rounds of four. The log had thousands of dropped connections, which count as lost replies. An untested guess is that MinIO closes a connection after a 412, and that it is used again.
