# A request that arrived after dbt's next statement ran again

- **Harm:** doubled rows
- **Found by:** an independent tester (a model), testing the clients and connectors
- **Test:** `test_gateway.py`, `test_a_copy_that_arrives_after_dbts_next_statement_is_refused`

## How it showed

A proxy reset dbt's connection, and delivered its request only after the retry and one more statement.

## Cause

A statement was compared only with the last one, and Python's calls all have the same number.

## Fix

Each reply's cookie has a number. A statement of dbt's is refused if its connection has already seen a later one, since dbt makes one call at a time.
A request that follows a proxy's error page has no cookie. It is refused if it equals an earlier statement that is open and unfetched, other than the last.
That can fail a model whose repeated hook is itself answered by an error page. Behind a proxy that drops all cookies, a late copy still runs.

A reviewer (a model) suspected that a copy with no cookie ran again after 101 further statements, and the same test showed it: a connection keeps 100 open.
It now keeps a digest of each unfetched statement of dbt's that it closes for room, which costs its team 150 bytes.
