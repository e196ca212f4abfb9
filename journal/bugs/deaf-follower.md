# A follower voted but took no entries, so no leader got ready

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `RatisSettingsTest.aFollowerTakesEntriesAfterAnAppendHasFailed`

## How it showed
Now and then, after a paused leader had woken and another was paused, the two coordinators that were left had no leader for 45 s.

## Cause
Ratis chains a follower's appends on one future, so after one has failed every later one does, and it reports no failed log. The
test forces such a failure. That this is what happened in those runs comes from reading.

## Fix
The chaining is switched off, so each append stands alone.
