# Repeated, cancelled and abandoned requests

Can a request act twice, or after its cancellation was confirmed? Only a job's or an operation's final state confirms one.
"Test" means one in `clients/hive/test_gateway.py`. "Read" means that the code was only read.

| What the client does | What happens | Evidence |
|---|---|---|
| The Java or Python client sends a submission again | Its key gives the same job | Read |
| A cancellation by key overtakes its submission | A receipt refuses the key, while it is among the team's last 10,000 | Test |
| Python's `query` is interrupted | It cancels by key | Test |
| `daybreak sql` is interrupted | The same. With no leader, it says that it could not | Read |
| Either is killed outright | The job runs on | Read |
| A SQL client cancels while there is no leader | No further copy is sent, and the key is cancelled | Test |
| `CancelOperation` comes during a commit | The call succeeds, and so does the statement, as its state shows | Read |
| A binary socket closes, between calls or during one | Its statements are cancelled | Test |
| An HTTP client vanishes | Its statements run on, until the session expires after 8 hours | Read |
| JDBC repeats a statement or a fetch over HTTP | The copy gets the kept reply | Test |
| Such a copy comes after later calls | It is refused if it is among the last 32. **An older one acts again** | Read |
| dbt repeats a statement that has its `node_id` | It gets the first's outcome, or fails as `OUTCOME_UNKNOWN` | Test |
| dbt repeats one whose `query-comment` has no `node_id` | The same over HTTP, where its path shows the client | Test |
| Airflow kills a task whose submission has not got through | Its key is cancelled | `test_retries.py` |
| Airflow retries a script | It follows the earlier job only if its tables are unchanged | `test_compare.py` |
| A second Airflow runs a script with the same DAG, run and team | It cancels nothing | `test_retries.py` |
