# A schema's lost request gave `OUTCOME_UNKNOWN`, and a late one revived it

- **Harm:** an unjust failure, and a false statement
- **Found by:** an independent tester (a model), of the manual
- **Test:** `CatalogRacesTest.aSchemasRequestThatIsSentAgainActsOnce`, `soDoesItsCreation`, and `LateSchemaRequestsTest`
- **Open:** for a creation in a catalog that ignores keys and forbids hidden namespaces, as `late-request-revives-schema`. And the wait itself, as `lost-schema-request-waits`

## How it showed
In a REST catalog, `ALTER SCHEMA` and `DROP SCHEMA` failed after one lost request. `CREATE SCHEMA` sent another, and the first could land after a drop.

## Cause
None of the three takes a condition, and a namespace cannot be renamed.

## Fix
All tries of a statement share one `Idempotency-Key`. A drop or a change is sent again only after a trial, of four requests, has shown that the catalog heeds keys.
Iceberg's own server does, and a gateway may strip the header, so what a catalog says of itself is not asked.

## Without keys
Take two histories. In one the request is lost. In the other it is held, and lands after later statements. Until then every reply is the same.
So the statement waits until the request shows, or for the 15 minutes after which none is assumed to land, and then sends it again. Each new leader begins that wait anew.
That costs availability: one lost request holds its script up for that long, where `DROP` and `ALTER` failed at once, and `CREATE` succeeded at once.
A tester (a model) found that a throttled request cost that wait too. Now status 429, like a refused connection, counts as the end of a request.

A creation has no schema to note its request in, so it uses a hidden namespace of its own, for about nine more requests. Waiting after every failed call was not chosen, since any outage would then cost 15 minutes.
It also settles that request before it gives way to another's schema, which it did not even where keys are heeded. A pool that may keep no such note repeats the request at once (`late-request-revives-schema`).

These were worked through, and not built:

| Way | Why not |
|---|---|
| Keep the true properties under numbered keys, and repair | Other engines see the undone value meanwhile, and their own changes cannot be repaired |
| Keep a successor from a late drop by a hidden table in it | It guards only Daybreak's successors, and blocks other engines' drops |
| Hide a schema until a second request confirms it | Two plain creations that race cannot tell each other from a late one, and both succeed |

## The wait
An independent tester (a model), of the part "promise", stalled a `CREATE SCHEMA` with one 503 of a gateway. 0.4.0 succeeded at once there.
The check of scripts has a gateway that strips keys, and met the wait in seeds 88201 and 91733. In one a script was unfinished. In the other a client cancelled it,
which gives `OUTCOME_UNKNOWN` since the request may still land. These ways to shorten it were worked through, and not built:

| Way | Why not |
|---|---|
| Take a 5xx or a closed connection for the request's end | A gateway answers alike whether it has dropped a request or still holds it. The check's does both |
| Count from the time in the note, through changes of leader | A paused leader can send its request long after its note. Only its replacement starts the 15 minutes, and nodes' clocks may differ |
| Send it again at once, and hold up the schema's next statement | That moves the wait to a statement with no fault, and other engines do not wait. And a late request that the schema refuses leaves no sign, so a drop would wait where today nothing does |

With no note, a new leader sees the same log and catalog whether the old one's creation was never sent or is still held. So `late-request-revives-schema` could go only if every change of leader or outage during a creation cost 15 minutes.

## A shorter wait, built and undone
Commit 42ab0a0e sent a request again 30 s after a 500, 502, 503 or closed connection, and kept the 15 minutes for a timeout or a change of leader.
On real processes, the tester's 503 and a lost `DROP` and `ALTER` with 502 then succeeded within a minute.
But it had to assume that nothing delivers a request over 30 s after such a failure, where the manual allows 15 minutes. A gateway that did could again revive a schema, drop a new one or undo a property.
That is a weaker promise, so it was undone. By the two histories above, any shorter wait is one.

## Two breaches in the check of scripts
Seed 91901 reported two hidden namespaces as left behind. By their digests they are the claim of a spelling and the note of one `CREATE SCHEMA g8`, which was still in this wait.

Seed 91903 reported a script of five statements as stalled for 113 s. That is no bug. By the nodes' logs, all three coordinators were killed twice and paused once meanwhile, which left no working leader for about 63 s.
The script went on within 8 s of each election.
