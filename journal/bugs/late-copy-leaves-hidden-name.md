# A proxy's second copy of a creation left a hidden name in a REST catalog

- **Harm:** stray tables and namespaces, which other engines list
- **Found by:** the check of scripts, seeds 88201 and 91733
- **Test:** `ScriptsInCatalogTest.aProxysLateCopiesOfAnsweredCreationsAreSwept`
- **Open:** for a copy that lands over 30 s after its job's end, as `late-copy-leaves-hidden-name`

## How it showed
After all jobs had ended, the catalog had `daybreak_new_…` tables and empty `daybreak_transit_…` namespaces.

## Cause
The digits of five of seven such names led to statements that had ended in no doubt. The check's gateway strips `Idempotency-Key`, and sends some requests again up to 12 s later.
By then the first had been answered, and its name freed. Only a job that had lost a reply was swept after its end.

## Fix
Every creation, drop or rename that uses such a name gets a sweep 30 s after its job's end. The log keeps a script's first 100, for the next leader. That one cannot tell them from doubtful ones, and sweeps for 15 minutes.
These sweeps delete no file, so they hold no list of other jobs, as [an earlier one](stray-version-stays.md) did. It costs one to five requests for each such statement, or each part of a cascade.

Both seeds were run again. Every name that was left belonged to a `CREATE SCHEMA` that was [still waiting](lost-schema-request-is-unknown.md#the-wait).

| Option | Why not |
|---|---|
| Sweep for 15 minutes, as after a lost reply | A new leader would inherit every such statement of that time, and list a namespace about ten times for each |
| Search the whole catalog now and then | It takes two listings for each namespace, and another pool's names may be in use |
