# Bugs

One file for each: who found it, how it showed, its cause, its fix and its test. Those that are open are in the
[known issues](../../docs/known-issues.md).

## Lost data and false successes

- [A cleared task succeeded with its old job](airflow-clear-runs-nothing.md)
- [A killed Airflow task submitted its job in order to cancel it](airflow-kill-submits-job.md)
- [A dead try's late submission and its retry both ran, if their outputs differed](airflow-late-submission-other-output.md)
- [A link in the output's path hid a task's job from its retry](airflow-link-appends-twice.md)
- [A DAG run that was made again ran nothing](airflow-new-run-runs-nothing.md)
- [An Airflow task took another Airflow's job for its own](airflow-takes-like-output.md)
- [`ALTER VIEW … AS` replaced the stored view that a temporary one hid](alter-view-overwrites-hidden-view.md)
- [ALTER VIEW wrote its definition again](alter-view-rewrites-definition.md)
- [A backup without metadata was restored as a nearly empty pool](backup-loses-checkpoint.md)
- [After `disks` was deleted, a follower's bare folder was noted in place of the disk](bare-follower-deposes-healthy.md)
- [A leader without the shared mount read its bare mount point as an empty table](bare-mount-point-is-empty-table.md)
- [After `disks` is deleted, a bare volume at an allowed mount point can be noted first](bare-volume-is-noted-first.md)
- [A container's bare mount point passes for an empty disk](bare-volume-passes-for-empty-disk.md)
- [A passing fault at its submission cost a job its trail](blip-leaves-job-without-trail.md)
- [A bucket's folder with brackets in its name was read as a glob](bucket-folder-taken-for-glob.md)
- [A cached view kept its clock, but not its rows](cached-view-keeps-no-rows.md)
- [A cancellation was given up during a long outage](cancel-given-up-in-long-outage.md)
- [A cancelled call's USE undid a later one](cancelled-cell-undoes-next-use.md)
- [A cancellation missed a submission that was under way](cancelled-statement-runs-later.md)
- [lake.hubs@test overwrote lake.hubs](catalog-at-sign-overwrites.md)
- [A gateway's 404 failed commits, and could delete a committed snapshot's files](catalog-gateway-404.md)
- [A job published twice in a catalog that pages its lists](catalog-pages-publish-twice.md)
- [Behind a 301 or 302, every write succeeded and committed nothing](catalog-redirect-loses-commit.md)
- [A check in a union or a subquery never failed, and its script went on to wipe a table](check-taken-for-null.md)
- [Ten more clauses were accepted and ignored](clauses-ignored.md)
- [A job that ran while the clock was behind lost its key at the next failover](clock-behind-forgets-newest.md)
- [A cloned machine forgot a disk that it never had](clone-forgets-added-disk.md)
- [A cloned machine could forget a disk in a pool that allows `/`](clone-forgets-disk-below-root.md)
- [A closed socket did not cancel a waiting statement](closed-socket-statement-commits.md)
- [A change of the metadata's codec forked a table](codec-change-forks-table.md)
- [A forgotten semicolon swallowed the next statement](command-swallows-next-statement.md)
- [Two files with one version's number lost a succeeded job's rows](compression-forks-version.md)
- [A container's bare mount point is taken for the disk once it is written to](container-remount.md)
- [A coordinator deleted other programs' files, and another coordinator's live log](coordinator-deletes-raft-folder.md)
- [A copy of a pool's folder changed the original's tables](copied-pool-changes-originals-tables.md)
- [A new table that was renamed after a lost reply was created again, or lost its files](created-then-renamed.md)
- [A CSV row's hash differed from that of its copy in a table](csv-hash-differs-from-its-copy.md)
- [After a cut read of its list, the sweep deleted a job's live manifest](cut-list-tidies-live-manifest.md)
- [An empty page ended a listing, and the answer was short](cut-listing-drops-files.md)
- [A whole read with no stated length was taken for whole wherever it ended](cut-read-is-short.md)
- [An empty 200 to a completion gave success with no output](cut-reply-succeeds.md)
- [dbt's comment in a string made a statement a retry](dbt-comment-in-string-marks-retry.md)
- [The first fixes of formats and semicolons missed cases](declared-format-edges.md)
- [A table's declared format was ignored](declared-format-ignored.md)
- [After `disks` was deleted, the other disks were not noted again](deleted-record-leaves-disks-unnoted.md)
- [Deleted rows came back after a partition's source was dropped](deleted-rows-return-after-dropped-column.md)
- [Two columns got one field id, and the table was unreadable](dotless-columns.md)
- [The command took `LINK/../NAME` for another file](dots-after-link.md)
- [A drop or an alter that was sent twice acted on a newer table](drop-sent-twice-acts-twice.md)
- [A late version hid a table that had been made anew](dropped-during-commit.md)
- [In DuckDB's dialect, an overwrite emptied a table that was declared dynamic](duckdb-ignores-declared-dynamic.md)
- [A column with no value became an integer in a new table](empty-column-becomes-integer.md)
- [An input with no rows gave an invented row, which replaced a partition](empty-input-replaces-partition.md)
- [A container's empty volume passed for a disk that is mounted further up](empty-volume-replaces-disk-further-up.md)
- [Schema evolution rounded values](evolution-rounds-values.md)
- [A time in milliseconds expired all history](expiry-by-a-number.md)
- [An expiry took a tag that was made during its commit](expiry-takes-racing-tag.md)
- [A failed call forgot its settings](failed-cell-forgets-its-settings.md)
- [A failed Airflow trigger cancelled its script](failed-trigger-cancels-script.md)
- [A disk that was empty at the start stayed noted as empty](filled-disk-stays-noted-as-empty.md)
- [An allowed folder below a mount point is not always noted](folder-on-a-disk-is-not-noted.md)
- [A stray file on a follower moved the pool's outputs there](followers-stray-file-takes-outputs.md)
- [Another engine's expiry deletes the files of a racing tag](foreign-expiry-empties-racing-tag.md) (now an assumption)
- [A late commit took a freed number, and nobody read it](freed-version-number.md)
- [In a bucket, Hadoop's copy replaced a version that a job had committed](hadoop-bucket-race.md)
- [Hadoop's rename replaced a version that a job had committed](hadoop-local-race.md)
- [A Hadoop catalog's slow copy replaced a committed version](hadoop-slow-copy-loses-commit.md)
- [One team's large jobs erased another team's key](history-evicts-keys.md)
- [A statement committed under columns that it was not bound to](insert-commits-under-old-columns.md)
- [A statement committed after its client had been interrupted](interrupted-pyhive-statement-commits.md)
- [A JSON time with an offset did not equal its stored copy](json-offset-merge-doubles-rows.md)
- [A late commit landed after its job had failed and deleted its files](late-commit-after-new-location.md)
- [A late copy of a command brought back a revoked grant](late-retry-undoes-setting.md)
- [A late tombstone dropped another table's versions](late-tombstone-drops-other-table.md)
- [A late commit broke a table of format 1 that had been rolled back](late-try-after-rollback.md)
- [Two `team limit` commands at once lost one limit](limits-undo-each-other.md)
- [A link that failed for want of room gave success with no output](local-full-ext4-succeeds.md)
- [A failed link and a chmod gave success with no output](local-success-without-file.md)
- [A local trail vouched for what did not go back with it](local-trail-vouches-too-widely.md)
- [A state that was brought up to date from an old backup ran a job again](lost-state-revives-old-job.md)
- [A star in MERGE left out columns](merge-star-drops-values.md)
- [A leader without the warehouse's disk saw an empty warehouse](missing-disk-reads-as-empty-warehouse.md)
- [A missing input was read as a table of no rows](missing-input-wipes-table.md)
- [A file whose record count is -1 was left out](negative-record-count.md)
- [A reload by a nested JSON time lost or doubled rows](nested-time-reload-loses-rows.md)
- [A night's job that appends replaced its output](night-ignores-write.md)
- [A rename left its table under neither name in a catalog that keeps no properties](no-properties-strand-table.md)
- [A script whose trail lacks its first run erases newer rows after a restore](no-trail-repeats-script.md)
- [`"mode": 3` and `"overwrite": 2` replaced a table's rows](number-as-mode-overwrites.md)
- [A parameter with no type lost its offset or its time of day](old-clients-datetime-loses-offset.md)
- [One coordinator of an older version erased grants, limits and tables' options](old-coordinator-strips-state.md)
- [A REST catalog's passing 500 leaves a job with a weaker trail](one-500-costs-trail.md)
- [A URL with one slash was written to a local folder](one-slash-url-is-local.md)
- [One failed look at a local folder made it empty](one-stat-error-empties-input.md)
- [Reading and writing lake.Totals meant two tables](output-case-forks.md)
- [An output took the name of a folder in a bucket](output-hides-folder.md)
- [An output that left out a nested column erased it](overwrite-nulls-nested-column.md)
- [A dynamic overwrite with a LIMIT emptied the wrong partitions](overwrite-with-limit-loses-rows.md)
- [A parameter added a clause](parameter-adds-clause.md)
- [Overwriting partitions put back rows that pyiceberg had deleted](pyiceberg-delete-undone.md)
- [A Python datetime lost its zone or its time of day](python-datetime-loses-offset.md)
- [The Python client sent an enum's name for its value](python-enum-parameter.md)
- [A quoted name with a dot dropped a field of a struct](quoted-name-drops-field.md)
- [A restored job adds its rows again to a rebuilt table that it had created](rebuilt-new-table-doubles.md)
- [A refused listing hid a script's forgotten run](refusal-hides-forgotten-run.md)
- [A refused look at a data file counted as a free name](refused-look-overwrites-data-file.md)
- [A remount during a commit left a table unreadable](remount-breaks-table.md)
- [A racing tag was not put back if its table had just been renamed](rename-loses-racing-tag.md)
- [A commit that was repeated unseen, after a rename, deleted the table's live files](renamed-after-retried-commit.md)
- [A renamed table lost the files of a commit that was sent twice](renamed-table-loses-committed-files.md)
- [A repair left out the files in a table's folder](repair-loads-nothing.md)
- [A repeated DROP dropped a newer table](repeated-key-drops-newer-table.md)
- [A replacement committed metadata that nobody could read](replace-destroys-table.md)
- [A replacement in format 1 swapped two columns](replace-in-version-1-swaps-columns.md)
- [A replacement that read its own table undid a racing `ALTER`](replace-undoes-racing-alter.md)
- [Overwriting partitions put back rows that CREATE OR REPLACE had removed](replaced-table-unnoticed.md)
- [A replacement cut a view's history to one version](replaced-view-loses-history.md)
- [A script that was sent again after a restore erased its own rows](resent-script-erases-its-rows.md)
- [A new leader looked for a script's key in another folder](resent-script-misses-its-trail.md)
- [A script that had failed runs on after a restore](restore-revives-failed-script.md)
- [A restored job succeeded on the catalog's old reply, with no table](restored-creation-succeeds-without-table.md)
- [A state that is restored under another path forgets keys](restored-elsewhere-forgets-keys.md)
- [After a restore, a job overwrote its own committed file](restored-job-destroys-table.md)
- [After a restore, a job committed the file of its earlier input](restored-job-keeps-old-file.md)
- [After a restore, a job deleted a renamed table's files, or committed a second time](restored-job-sweeps-renamed-table.md)
- [An old backup of the state erased the coordinators' newer logs](restored-state-erases-disks.md)
- [A rollback by a property did nothing](rollback-by-property-does-nothing.md)
- [A write undid a rollback to the snapshot that it had first seen](rollback-to-base-unnoticed.md)
- [A rewrite gave untouched rows new ids](row-ids-change.md)
- [New files of a table at s3a:// were named s3://, which Spark cannot read](s3a-table.md)
- [A second Airflow cancelled the first's script](second-airflow-cancels-script.md)
- [A second expiry deleted the files of a racing tag](second-expiry-empties-racing-tag.md) (open)
- [An insert into several tables failed half done](several-inserts-half-done.md)
- [A manifest or a list that was cut short read as empty, and an append dropped every earlier row](short-manifest-drops-rows.md)
- [A local warehouse's trail vouches for a table in a bucket](sibling-warehouse-vouches-falsely.md)
- [A slow statement undid another's USE](slow-statement-undoes-use.md)
- [An output was published again after a SlowDown](slowdown-publishes-twice.md)
- [A drop's sweep deleted the data files of a table that was copied back](spared-sweep-empties-restored-table.md)
- [Commits succeeded, and a read-only hint stayed old](stale-hint.md)
- [A worker joined with a table that it had built for a lost plan](stale-join-table.md)
- [A job that started over filtered a scan by its abandoned plan's keys](stale-key-filter.md)
- [An expiry deleted live files on a stale reply](stale-reply-makes-expiry-delete-live-files.md)
- [A stalled server's copies of a whole `DROP` drop a newer table](stalled-server-repeats-drop.md) (now an assumption)
- [The first leader deleted a stranger's files under `plans` in its state folder](state-deletes-plans-folder.md)
- [A state that was restored without its witness began an empty pool](state-without-witness-is-new-pool.md)
- [A write had the clock of the declaration before it](statements-share-a-clock.md)
- [Every -0.0 became 0.0](stored-negative-zero.md)
- [A file in a bare mount point made the pool refuse the real, empty disk](stray-file-passes-for-empty-disk.md)
- [A write that read its own table swapped the values of two columns that had just swapped names](swapped-names-swap-values.md)
- [A failed job's sweep deleted files that an older snapshot had](sweep-deletes-tagged-files.md)
- [A job succeeded though a sync of its table's folder had failed](table-names-not-synced.md)
- [An unfinished table's files were read as plain Parquet](uncommitted-table-is-read.md)
- [After a restore, an empty disk and a lagging member can erase the only whole log](unmarked-disk-erases-log.md)
- [A leader without the mount made its bare mount point look mounted](unmounted-leader-fills-mount-point.md)
- [A leader without the shared mount read a table as empty](unmounted-leader-reads-nothing.md)
- [A disk that was unmounted, and whose parent was then renamed, was left out of its table](unmounted-then-renamed-disk.md)
- [A disk that no job had used was not missed](unnoted-disk-loses-output.md)
- [A restored job added its rows twice if its table could not be read at its submission](unread-table-taken-for-none.md)
- [A local output could succeed before its name was durable](unsynced-output-succeeds.md)
- [`up` on a copied or renamed folder used the original's state and credentials](up-on-copy.md)
- [A job that was uploading during an upgrade succeeded with a cut or unreadable output](upgrade-cuts-output.md)
- [A job that was planned again after an upgrade took that day's definitions](upgrade-rebinds-definitions.md)
- [An upgrade skipped a statement](upgrade-renumbers-statements.md)
- [In format 1, a lost reply and an expiry committed rows twice, or deleted live files](v1-lost-reply.md)
- [A window broke its ties on fewer columns once the job was planned again](window-ties-after-replanning.md)
- [A worker that woke after a restore overwrote a committed data file](woken-worker-overwrites-restored-file.md)
- [A new worker deleted strangers' files that were named like its own](worker-deletes-strangers-runs.md)
- [A worker without the shared mount wrote a table's files to its own disk, and the commit succeeded](worker-without-mount.md)

## Wrong answers

- [A value after the sample was changed by its column's type](after-the-sample.md)
- [Clearing a deferred task left its job running beside the new one](airflow-clear-deferred-keeps-job.md)
- [A task that was cleared after its machine died succeeded with its old job](airflow-clear-of-dead-task-keeps-job.md)
- [A task that is cleared after it died with its scheduler succeeds with its old job](airflow-clear-of-orphan-keeps-job.md)
- [A doubled slash hid a task's job from its retry](airflow-output-spelling-appends-twice.md)
- [A retry in a run that was queued again started a second job](airflow-requeued-run-appends-twice.md)
- [An Airflow retry followed a script whose input had changed](airflow-retry-adopts-stale-script.md)
- [An Airflow retry followed a job whose view had changed](airflow-retry-keeps-old-view.md)
- [A cleared task of a subclass with fewer template fields keeps its old job](airflow-subclass-clear-keeps-job.md)
- [An alias hid its column inside a repeated key](alias-over-a-key.md)
- [An amount lost its hundredths when it was ordered beside a FLOAT](amount-ordered-as-float.md)
- [A table that takes columns by name took them by position](any-schema-ignored.md)
- [ARRAY of a subquery was a list of one item](array-of-subquery-has-one-item.md)
- [query_arrow gave an interval as raw bytes](arrow-interval-is-bytes.md)
- [`BETWEEN` dropped the offset of a text](between-drops-offset.md)
- [An overwrite kept a day's other buckets in a Parquet table](bucket-keeps-old-rows.md)
- [EXCEPT ALL BY NAME was a union](by-name.md)
- [A cached view's clock hid rows that its script had written](cached-clock-hides-rows.md)
- [A late column's namesake kept its table from being read](captured-name-skips-its-scan.md)
- [Tables and schemas got twins in another letter case](case-twins.md) (open)
- [A column that the catalog masks was read unmasked](catalog-restrictions-ignored.md)
- [Deleted rows returned where a lake table's log could not be read](closed-log-returns-deleted-rows.md)
- [`max` of a column of parameters took 9 over 10](column-of-parameters-is-text.md)
- [Tables before a comma took part in a later join](comma-before-a-lateral.md)
- [A statement's own settings were ignored](conf-overlay-ignored.md)
- [A connection's settings were pasted into SQL](connection-settings-pasted-into-sql.md)
- [After a pool's whole folder was put back, an append could be committed twice](copied-folder-appends-twice.md)
- [A copy of a table rounded values to its guessed type](copy-forgets-guessed-type.md)
- [`CREATE TABLE AS` lost the length of a `VARCHAR(n)`](copy-loses-varchar-length.md)
- [Two uses of a correlated WITH kept different rows](correlated-with.md)
- [A disk that a later mount hid was not missed](covered-mount-drops-rows.md)
- [In Spark's dialect, a small number of a CSV file is hashed as a `BIGINT`](csv-int-hashes-as-bigint.md) (open)
- [A row of `from_csv` could change the next one](csv-row-spoils-the-next.md)
- [A file that Databricks replaced is read if it is named alone](databricks-file-named-alone.md)
- [strptime took day 366 of a common year](day-366.md)
- [dbt's retry was missed if its comment came last](dbt-appended-comment-doubles-rows.md)
- [dbt's retry of a statement with no node_id ran twice](dbt-hook-retry-doubles-rows.md)
- [A request that arrived after dbt's next statement ran again](dbt-late-request-inserts-twice.md)
- [Snapshots shared a staging view](dbt-snapshots-share-staging-view.md)
- [`1.200` was read as 1.2 beside decimal commas that come late or have a unit](decimal-commas-unseen.md)
- [`decimal_mark` made numbers of addresses, and merged versions](decimal-mark.md)
- [DECIMAL '0.0825' was rounded](decimal-of-trino.md)
- [The default of lag or lead was rounded if it was text](default-as-text.md)
- [A part with no header was split by the wrong delimiter](delimiter.md)
- [`trunc`, `round_even` and `printf` changed digits that were written exactly](digits-through-a-double.md)
- [A disk that gave a table only links was not noted](disk-of-links-is-not-noted.md)
- [`ORDER BY` of its key made `DISTINCT ON` pick other rows](distinct-on-order-by-key.md)
- [Parentheses right after DISTINCT ON were lost](distinct-on.md)
- [In any case, i matched the dotless i](dotless-i.md)
- [`2026.01.31` and `09:30` were compared with ISO constants as text](dotted-dates-compare-as-text.md)
- [A date such as 1/2/2026 matched no date that came from a WITH](doubtful-date-through-with.md)
- [A doubtful `1.200` was compared with a sum of integers](doubtful-number-beside-sum.md)
- [Four clauses were accepted and then dropped](dropped-clauses.md)
- [A new table that was dropped after a lost reply was made again](dropped-new-table-returns.md)
- [Spark's dialect found names and read clauses by DuckDB's rules](duckdb-rules-in-sparks-dialect.md)
- [Arrow's durations lose their unit](durations-lose-their-unit.md)
- [pandas' durations and Oracle's timestamps were ordered as text](durations-ordered-as-text.md)
- [An empty folder with brackets in its name was read as a glob](empty-folder-taken-for-glob.md)
- [An empty column that is used as a number is an integer in a new table](empty-number-becomes-integer.md)
- [An empty .parquet.gzip part was skipped](empty-part.md)
- [A spreadsheet's empty rows at the end counted as rows](empty-rows.md)
- [Two guarded inserts both committed](empty-target-under-second-name.md)
- [A string with escapes changed later strings](escaped-string.md)
- [Jobs acted twice when a moved state was restored at its first path](failback-acts-twice.md)
- [A job succeeded alone, and failed beside other jobs](fails-beside-other-jobs.md)
- [False bounds from fastparquet hid rows](fastparquet-categorical-bounds.md)
- [fastparquet's NaT in an INT96 was read as a time in 1677](fastparquet-int96-nat.md)
- [fastparquet's missing time was read as a day in 1677](fastparquet-missing-time.md)
- [fastparquet's timedeltas were read as times of day](fastparquet-timedelta.md)
- [The name of an imported file was believed](file-name-is-believed.md)
- [format ignored a field's fill](fill-of-a-format.md)
- [A disk that was mounted empty over a marker file was not noted once it was filled](filled-disk-over-marked-mount-point.md)
- [A FILTER or CASE counted N/A as a value](filter-counts-doubtful-nulls.md)
- [A filter hid a finer type in a file that was not examined](finer-type.md)
- [A record above an empty column was taken for a header](first-line.md)
- [A job succeeded though it could not move the table's hint](first-refused-hint-stays-behind.md)
- [`f OR NOT f` is true for a null in more shapes than in Spark](flag-cancels-too-much.md)
- [A floating value gained digits in a cast to a decimal](float-gains-digits-in-decimal.md)
- [A partition folder overrode other values in its file](folder.md)
- [Partition folders did not have Spark's types in its dialect](folders-lack-sparks-types.md)
- [A chunk of another physical type than its schema's was read as garbage](footer.md)
- [`strptime` took 26 for a year, and 130 for 13:00](format-reads-short-fields.md)
- [A computed fraction picked the next row](fraction-of-a-quantile.md)
- [A `RANGE` frame read its first offset in the unit of its second](frame-offsets-of-two-types.md)
- [A frame with a lone FOLLOWING was dropped](frame-that-follows.md)
- [A glob did not miss a disk that it had found empty](glob-forgets-unmounted-disk.md)
- [A glob passed over a folder whose disk was away](glob-skips-unmounted-folder.md)
- [A slash in a glob did not always ask for a folder](glob-slashes.md)
- [A glob read only what it excluded, and skipped folders with a line end in their names](glob.md)
- [Under grouping sets, a subtotal lost its label, or another value was taken for a key](grouping-keys-by-spelling.md)
- [A cast failed on a row that an earlier condition removes](guard.md)
- [A function read a key that the query did not name](hidden-key.md)
- [A dropped column's values return in an imported file](imported-dropped-column-returns.md)
- [An imported Iceberg file lost a column when another took its old name](imported-file-after-rename.md)
- [An imported column was null if the file spelled it in another case](imported-name-in-other-case.md)
- [A null in an imported file's partition column matched no filter](imported-null-in-partition.md)
- [A partition's column showed a null that no filter found](imported-nulls-without-counts.md)
- [An imported file's values moved to a new column of their old name](imported-rename-then-add.md)
- [Files were skipped by bounds of times that were in milliseconds, or cut to them](imported-time-bounds.md)
- [`text IN (number, text)` was true though neither equality was](in-list-ties-two-texts.md)
- [A struct within a list, a map or a struct was converted by position](inner-struct-fields-swap.md)
- [Trino's instants were times on a clock](instant-of-trino.md)
- [Polars' Int128 was read as text](int128-read-as-text.md)
- [`INTERVAL (1.5) HOUR` was one hour](interval-drops-fraction.md)
- [A JDBC request that arrived over 32 calls late ran again](jdbc-late-request-inserts-twice.md)
- [JDBC's repeated calls acted twice](jdbc-lost-reply-acts-twice.md)
- [A join lost the order of a list's items](join-loses-list-order.md)
- [`array_to_string` of an emptied list was null](joined-empty-list-is-null.md)
- [In Spark's dialect, JSON's fields have another order than in a table of 0.4.0](json-fields-change-order.md)
- [Spark's JSON functions dropped or changed some values](json-functions-differ-from-spark.md)
- [One use of a JSON array as text made it text for the whole query](json-list-read-as-text.md)
- [A JSON time with nanoseconds does not equal its stored copy](json-nanoseconds-miss-their-row.md) (open)
- [A bare JSON number such as `1e16` was taken for a code](json-number-taken-for-a-code.md)
- [A JSON column's time with an offset has the day of UTC](json-offset-moves-day.md) (open)
- [A gateway's page in JSON was taken for a catalog's empty list](json-page-empties-catalog-list.md)
- [`->>` parsed a string that lay among objects](json-string-read-as-object.md)
- [JSON strings got other types than the dialect's engine gives](json-strings-inferred-unlike-the-engines.md)
- [A null hid a key that came twice](json.md)
- [`k` and `t.k` were different keys of grouping sets](key-depends-on-spelling.md)
- [A repeated column took another's name](label-names-another-column.md)
- [A margin of large floats was summed with the other rows](large-margin-is-summed.md)
- [A filter missed a row that contradicts its folder in a large table](large-table-misses-stray-row.md)
- [A late commit in format 1 undid a rollback](late-commit-undoes-rollback.md)
- [`1.200` is 1.2 beside decimal commas in rows that a job skips](late-decimal-commas-missed.md)
- [A field that came after the sample was dropped, or failed a query that did not need it](late-field-is-dropped.md)
- [A column whose sample was all NA counted each as a value](late-numbers-count-na.md)
- [A late `N/A` among padded ids was their maximum](late-stand-in-is-greatest.md)
- [In a job with an output, a function did not see a later view](later-view-unseen-by-function.md)
- [An ASOF join lost its right side's dependence on the left](lateral-asof.md)
- [A condition with `text::TIMESTAMP::DATE` lost rows beside a join](lenient-cast-reads-its-flag.md)
- [Five of Spark's functions gave other values on less common arguments](lesser-spark-functions.md)
- [`levenshtein` counted bytes](levenshtein-counts-bytes.md)
- [LIKE ANY dropped its ESCAPE](like-any-drops-escape.md)
- [`CREATE TABLE … LIKE` forgets which decimals are integers](like-forgets-integers.md)
- [(?m)^ missed the last, empty line](line-after-the-last-line-feed.md)
- [A link to a bare mount point was read as an empty folder](link-to-bare-mount-point-drops-rows.md)
- [A parameter of digits was compared as text within a list](list-hides-parameter.md)
- [LISTAGG WITHIN GROUP had commas](listagg-without-separator.md)
- [A local glob that ends in `/` also read files](local-folder-glob-takes-files.md)
- [The text 999 exceeded the parameter 1000](long-parameter-is-ordered-as-text.md)
- [The long s is no letter in a pattern that ignores case](long-s-is-no-letter.md)
- [A loop that can match nothing ended a match early](loop-that-matches-nothing.md)
- [An export's `manifest.json` was a row of nulls](manifest-is-a-row.md)
- [A byte-order mark in a name made its column null](mark-in-a-name.md)
- [The median of a date and infinity was in the year 148133](median-beside-infinity.md)
- [Values entered manifests although the table's metrics were `none`](metrics-none-ignored.md)
- [TRY_CAST gave null for an interval with months](months-in-text.md)
- [Durations are still compared as text in three forms](more-durations-as-text.md)
- [ORDER BY took the later of two output columns with one name](name-in-order-by.md)
- [Trino's formats read only one length of a month's name](name-of-a-month.md)
- [A day's filter found no row in a column of nanoseconds](nanoseconds-in-sparks-dialect.md)
- [`NOT` of a column that held `x IN (subquery)` kept rows whose test was null](negated-in-flag.md)
- [A nested JSON time was spelt anew when it was cast to text](nested-json-time-is-respelt.md)
- [A nested JSON time with `Z` or a fraction is text](nested-json-time-is-text.md) (open)
- [A field's NOT NULL was dropped](nested-not-null-dropped.md)
- [A field's name hid a column in `ORDER BY`, and three functions of nested values differed from DuckDB's](nested-values-differ-from-duckdb.md)
- [Text within a nested value had no inference and no doubts](nested-values-lose-doubts.md)
- [SQL clients got nested values rounded, or not at all](nested-values-rounded-for-clients.md)
- [A new view in DuckDB's dialect was taken for one of 0.4.0](new-view-is-read-as-old.md)
- [A night took a query for a script, and wrote nothing](night-query-writes-nothing.md)
- [A file with no ETag that was written twice in a second kept its old footer](no-etag-keeps-old-footer.md)
- [A `NOT` met an `IN` in other plans than in Spark](not-meets-in-by-plan.md)
- [An interval with a null number of months was only half null](null-months.md)
- [A variable of no type became an `INT` on a pool](null-variable-is-int.md)
- [1.200 between semicolons was compared as 1.2](number-beside-doubtful-text.md)
- [A number parameter missed 09 in other text than folders of one width](number-parameter-is-text.md)
- [A number as a parameter was compared as text with folders such as month=09](number-parameter-misses-month-folders.md)
- [One irregular place made a whole JSON column text](odd-json-array-counts-characters.md)
- [Some odd texts gave other answers than in Spark or DuckDB](odd-texts-differ-from-spark.md)
- [Text with an offset was cast to the wrong day](offset-moves-the-day.md)
- [strptime read +530 as 53 hours](offset.md)
- [Two `PIVOT` views of 0.4.0 broke in the upgrade](old-pivot-view-breaks.md)
- [A view of 0.4.0 gets the types that are now inferred for its files](old-view-gets-new-file-types.md) (open)
- [A view of 0.4.0 got the new rules for `VALUES` and `NATURAL JOIN`](old-view-gets-new-values-rules.md)
- [A CSV file of only empty rows made a group for its partition](only-padding-counts.md)
- [The items of a list lost their order](order-of-a-list.md)
- [Ties of arg_max and mode ignored a subquery's order](order-of-a-subquery.md)
- [A disk that is mounted instead of another passes for it](other-disk-passes.md)
- [An aggregate of the outer query was computed in the subquery](outer-aggregate.md)
- [A subquery read an outer table's column in place of its own struct's field](outer-table-hides-inner-struct.md)
- [An outer -0.0 is 0.0 within a correlated subquery](outer-zero-loses-sign.md)
- [An output below the name of an object was hidden from listings](output-hidden-below-object.md)
- [A job's output table took times in UTC, and not in the session's zone](output-ignores-zone.md)
- [A dynamic overwrite kept rows once the last partition field was dropped](overwrite-keeps-rows-in-format-1.md)
- [Daybreak's own CSV read back with doubled backslashes](own-csv-doubles-backslashes.md)
- [A machine that never had a mount point forgot its disk](own-parent-without-mount-point.md)
- [Padded ids that outgrew their width after the sample were ordered as text](padded-ids-outgrow-sample.md)
- [A look believed a listing that was not of one moment](paged-listing-reads-old-version.md)
- [The `All` row of a pivot table was summed with the others](pandas-margin-is-summed.md)
- [A key that pandas kept as a range was null](pandas-range-index-is-null.md)
- [Two parameters were compared as text beside a number](parameter-between-compares-text.md)
- [A parameter of digits in parentheses was compared as text](parameter-in-parentheses.md)
- [A parameter was compared as a number with a text column that only had a folder's name](parameter-meets-namesake.md)
- [A number parameter missed 09 in an optional filter, and two were ordered as text](parameter-misses-09-still.md)
- [A number parameter missed 09 in a declared column](parameter-misses-declared-09.md)
- [A number parameter missed month=09 in set operations and ASOF joins](parameter-misses-month-in-joins-and-sets.md)
- [A parameter such as `16:9` moves an unrelated variable's time](parameter-moves-unrelated-variable.md)
- [A number parameter still missed month=09 one step away](parameter-still-misses-month.md)
- [Spark's dialect took INT96 for a time on a clock, and gave an unsigned long 38 digits](parquet-types-that-spark-lacks.md)
- [Paths into JSON missed values in Trino's and Spark's functions](path-into-json.md)
- [Trino's patterns missed POSIX classes and Unicode's cases](pattern-of-trino.md)
- [The letter `F` gave the week of the month](pattern-f-gives-week.md)
- [pandas' periods of different frequencies are mixed as plain counts](periods-mix-frequencies.md)
- [DuckDB's `PIVOT` compared values, and not their texts](pivot-compares-numbers.md)
- [`PIVOT` filled a column for NaN that Spark leaves null](pivot-counts-nan.md)
- [`PIVOT` did not sum a struct's field, and kept a null that Spark skips](pivot-of-field-or-first.md)
- [PIVOT dropped its aggregate's FILTER](pivot.md)
- [In DuckDB's dialect, a pivot after a join, a pivot of digits and a key spelt with `if` differed from DuckDB's](pivots-and-keys-differ-from-duckdb.md)
- [A title as wide as the table is counted as rows if it has no usual signs](plain-title-is-counted.md)
- [A commit beside a drop was reported failed, or unknown](published-insert-reported-failed.md)
- [Python's list of jobs ended early after a failed page](python-jobs-end-after-outage.md)
- [Python's rows end early if they are read on after an outage](python-rows-end-after-outage.md)
- [In Spark's dialect, a quoted empty CSV field was not null](quoted-empty-csv-is-not-null.md)
- [A quoted `N/A` among padded ids is their maximum despite `null_text`](quoted-null-text-is-greatest.md)
- [A key that every file keeps as a range is taken from the outer query](range-key-is-no-column.md)
- [More of Spark's functions differed on rare arguments](rare-arguments-of-spark-functions.md)
- [After a lost reply, a job added its rows to a table that had been rebuilt from them](rebuilt-after-lost-reply.md)
- [A script that was accepted during a fault had no trail for good](refused-job-never-gets-trail.md)
- [A job that was refused gave its letter case to a later table](refused-job-spells-table.md)
- [Keys that were refused for a moment let a Delta table be read as plain files](refused-keys-hide-log.md)
- [Parentheses in a chain of `AND` decided whether it was a key](regrouped-and-under-rollup.md)
- [A remainder of wide decimals was computed in doubles](remainder-of-a-sum.md)
- [A remount during a listing dropped a disk's rows](remount-drops-rows.md)
- [A rename there and back drops a disk's note](renamed-parent-forgets-disk.md)
- [A renamed table that failed to load counted as absent](renamed-table-fails-to-load.md)
- [A repeated header was read as a row](repeated-header.md)
- [REPLACE TABLE created a misspelt table](replace-creates.md)
- [Files that Databricks or Hudi had replaced were read](replaced.md)
- [A keyed overwrite that read its table through a function counted twice after a restore](resent-total-through-function-counts-twice.md)
- [A restored job published again, or was reported cancelled, though the store could tell that it had published](restore-republishes-consumed-output.md)
- [A restore by the manual was taken for a restart, and a job added its rows twice](restore-taken-for-restart.md)
- [After a restore, a job that had waited added its rows again to a rebuilt table](restored-append-doubles-rebuilt-table.md)
- [After a restore, an append to a table that had come and gone was made again](restored-append-remakes-dropped-table.md)
- [After a restore, a job was cancelled with its output in place if one look failed](restored-cancel-passes-failed-look.md)
- [A restored first append added its rows to a rebuilt table](restored-first-append-doubles.md)
- [After images of a pool's disks are put back, an append can be committed twice](restored-image-appends-twice.md)
- [After a restore, a job could still add its rows twice](restored-job-commits-twice.md)
- [After a restore, a job failed with its output in place if its look was refused](restored-job-fails-on-refused-look.md)
- [After a restore, a job failed with its output in place](restored-job-fails-though-published.md)
- [A restored job published an output again that had been taken away](restored-job-publishes-twice.md)
- [A repeated key appended twice, after a restore and an expiry](restored-key-appends-twice.md)
- [A restored script inserted twice](restored-script-inserts-twice.md)
- [A trail that is put back with the state lets a job publish twice](restored-trail-publishes-twice.md)
- [`CREATE SCHEMA` needed rights to a hidden namespace](schema-claim-needs-rights.md)
- [All statements of a script had one clock](script-clock-stands.md)
- [The last second before a zone changed had the new offset, before 1970](second-before-a-zone-changes.md)
- [A second mount of one disk was not missed](second-mount-of-disk-drops-rows.md)
- [After two restores, a script's current statement acted again](second-restore-repeats-statement.md)
- [A window in a series was never computed](series-of-a-window.md)
- [A setting's backquotes, and a comment's backslash](set-and-comments-unlike-spark.md)
- [`SET a=eu--07` set `eu`](set-value-cut-at-dashes.md)
- [A variable got another value than in Spark](set-var-differs-from-spark.md)
- [31/01/26 became the year 31](short-year.md)
- [`SHOW PARTITIONS` and `SHOW … LIKE` differed from Spark's](show-spells-unlike-spark.md)
- [ORDER BY +1 was a position](signed-position.md)
- [Totals are summed if whole amounts stand left of the labels of single rows](single-row-groups-summed.md)
- [Integers beyond their Parquet type were taken as they were stored](small-integer.md)
- [Six small parts of a query were accepted and dropped](small-parts-dropped.md)
- [Spark's date functions were a day off for text with an offset](spark-day-of-text.md)
- [Spark's intervals were read as integers](spark-interval-is-an-integer.md)
- [In Spark's dialect, an empty string in a JSON array was a null element](spark-json-empty-string-in-array.md)
- [Spark's dialect read JSON and folders as DuckDB does](spark-reads-files-as-duckdb.md)
- [In Spark's dialect, a file's times were not Spark's](sparks-file-times.md)
- [In DuckDB's dialect, a list of Spark's counted from 1 once it had a name](sparks-list-counts-from-one.md)
- [A part of a dotted date was compared with an ISO date as text](spelling-lost-in-a-part.md)
- [Dotted dates were still compared as text after `trim`, or with a day alone](spelling-lost-in-trim.md)
- [A filter pushed through long sums overflowed the planner's stack](stack.md)
- [An update that was sent twice could act twice after a stale reply](stale-reply-repeats-update.md)
- [Some stand-ins for null were still counted](stand-ins-still-counted.md)
- [False statistics in a Parquet footer blanked columns and hid rows](statistics.md)
- [`//` gives a fraction of a stored sum of integers](stored-sum-divides-with-fraction.md)
- [A file that shared no column with its table added rows of nulls](stranger.md)
- [One late number hid the keys of a column's strings of JSON](stray-number-hides-keys.md)
- [A version that landed after its table was dropped stayed in the folder](stray-version-stays.md) (open)
- [`string_agg(v ORDER BY v)` ordered number parameters as text](string-agg-orders-parameters-as-text.md)
- [`try_strptime` of a file's date was null from the 13th on](strptime-of-inferred-date.md)
- [Subtotals named Total were summed, and a column of one year passed for a total](subtotals-named-total.md)
- [A last row labelled Summe was summed with the rest](summe-row-counts-twice.md)
- [A table was created in a schema that had been dropped](table-created-in-dropped-schema.md)
- [Hive's `_tmp.day=1` was read as a partition](temporary-folder-is-a-partition.md)
- [In DuckDB's dialect, text became another time than in DuckDB](text-as-time-differs-from-duckdb.md)
- [A column of text is rounded beside a number of 38 digits](text-rounded-beside-sum.md)
- [1.200 was read as 1.2 beside a column of decimal commas](thousands-points-between-tabs.md)
- [`1.000` between semicolons was read as 1](thousands.md)
- [A job's total depended on whether other jobs read its table](ties-break-on-unread-fields.md)
- [Hive's timestamps were shifted, and pandas' last nanosecond was infinity](time.md)
- [Three functions of time differed from Spark's outside UTC](times-at-a-clock-change.md)
- [A `TIMESTAMP(0)` column keeps fractions of a second](timestamp-column-keeps-fraction.md)
- [A title as wide as the table was taken for the header](title-as-wide-as-table.md)
- [A total was summed if it came first, or if a footer followed it](total-above-footer-or-first.md)
- [A last `Total` row below subtotals of the same label was summed](total-of-all-is-summed.md)
- [A total below one row, rounded rows or subtotals was summed with them](total-row-counts-twice.md)
- [A last row `Total,Total` below subtotals was summed with them](total-shares-subtotals-label.md)
- [A total below subtotals was summed if its amounts stood left of the labels](total-with-amount-first.md)
- [A total with no label, or above a mean, counted twice](total-without-label.md)
- [A last row of totals doubled a sum](total.md)
- [trim and upper hid a stand-in for null](trim-counts-doubtful-nulls.md)
- [TRIM with FROM left other spaces](trim-with-from.md)
- [try_divide of a sum had only six places](try-divide-of-a-sum.md)
- [`try_add` hid the error of a correlated subquery](try-hides-subquery-fault.md)
- [The order of two equal output columns changed a grouping set's rows](twin-alias-order.md)
- [Beside an alias of it, a key's own name meant the alias](twin-key-means-the-alias.md)
- [Two keys of a ROLLUP with one value became one key](twin-keys.md)
- [UNION BY NAME blanked a column that the sample missed](union-by-name-drops-late-key.md)
- [A unit after ::INTERVAL became an alias](unit-after-a-cast.md)
- [INTERVAL '2' dow counted seconds](unit-that-is-a-keyword.md)
- [Two tables' durations were compared as bare counts](units-meet-across-tables.md)
- [Durations of two units were compared after the same factor](units-meet-after-a-factor.md)
- [`UNPIVOT` dropped its subquery's order](unpivot-drops-order.md)
- [UNPIVOT took a column once that was named twice](unpivot.md)
- [A time in an unknown form was dropped beside a date](unread-time-beside-date.md)
- [A column that the sample missed was taken for an alias or an outer query's column](unsampled-column-captured.md)
- [A job that waited during the upgrade gave nulls for a column with a byte-order mark in its name](upgrade-blanks-marked-column.md)
- [An old script's computed comment takes in the next line](upgrade-joins-computed-comment.md)
- [A job that waited through an upgrade had neither release's answer](upgrade-mixes-two-meanings.md)
- [A job that waited through the upgrade lost a line of its SQL](upgraded-job-loses-line.md)
- [A value after USING gave other digits than Spark](using-keeps-wide-type.md)
- [`INSERT … VALUES ('007'), (2)` stored 7 in Spark's dialect](values-mix-text-and-numbers.md)
- [A decimal that was divided by an integer variable lost digits](variable-typed-as-numeral.md)
- [A job with an output skipped a variable's check, and a view kept a variable's old value](variables-of-a-job-with-an-output.md)
- [A view of plain files answers by its reader's dialect](view-answers-by-readers-dialect.md) (open)
- [A view gave another column's values](view-columns-shift.md)
- [A name in a view changed its meaning](view-names-captured.md)
- [A view rounded a column that had been widened to `DOUBLE`](view-rounds-widened-float.md)
- [A view was read under the wrong session](view-settings-unlike-spark.md)
- [A WHERE without FROM hid an outer column](where-without-from.md)
- [pandas' durations of whole days are ordered as text](whole-days-ordered-as-text.md)
- [A join of decimal ids with text paired different ids](whole-decimal-compared-as-double.md)
- [Parts with no header and different widths were read by position](widths.md)
- [A window beside `explode` counted the rows before it](window-before-generator.md)
- [A cast to a date dropped a zone after AM or PM](zone-after-half-day.md)
- [The pattern `z` printed `Z` for `UTC`](zone-loses-its-name.md)
- [An answer depended on each worker's time zone rules](zone-rules-differ-by-worker.md)

## The pool stops, or a closed right stays open

- [Queued jobs filled the coordinators' heaps](backlog-kills-coordinators.md)
- [Coordinators exited with 2 at every start after a backup was unpacked over their folders](backup-over-folder-stops-coordinators.md)
- [A reader of standard error that stopped also stopped the leader](blocked-log-stalls-leader.md)
- [A cancelled XPath or pattern ran on for good](cancelled-work-never-stops.md)
- [Without TLS, clients sent their token to whatever held the port](client-sends-token-to-stranger.md)
- [A job could publish just after its grant was revoked](commit-after-revoke.md)
- [Metadata that was added after planning killed leaders at the commit](commit-reads-unbounded-metadata.md)
- [A backup that ends with a contested generation is refused without its metadata](contested-backup-needs-metadata.md)
- [A node that ran out of heap could end before it recorded the crash](crash-ends-before-its-hook.md)
- [A worker wrote a table's data files through a link that was made after the check](data-file-follows-link.md)
- [Large commits of Databricks ran the leader out of heap](databricks-commits-kill-leader.md)
- [`denied` missed a name with brackets that came after a wildcard](denied-bracket-after-wildcard.md)
- [Odd spellings in `denied` closed nothing](denied-closes-nothing.md)
- [`denied` took a glob with no star, and closed nothing](denied-glob-closes-nothing.md)
- [A leader that woke from a pause served a revoked token](deposed-leader-serves-revoked-token.md)
- [Descriptions showed more than was granted](descriptions-show-more-than-granted.md)
- [A follower with an empty disk left a busy pool without a leader](disk-probe-stops-pool.md)
- [A coordinator exited as stuck while its disk stalled](disk-stall-ends-coordinators.md)
- [Two survivors never elected a leader after one failed write](election-dies.md)
- [After one slow election, every later failover waited 4 or 16 s](election-wait-stays-long.md)
- [JSON files whose keys are ids ran the leader out of heap](endless-keys-kill-leader.md)
- [One row could run a node out of heap](function-stops-node.md)
- [A coordinator that started behind a gateway's 404 exited for good](gateway-404-ends-coordinator.md)
- [A glob with many stars stopped the API](glob-stalls-api.md)
- [Recursive jobs together ran leaders out of heap](growing-plans-stop-coordinators.md)
- [One unfinished job stopped all trimming of the history](history-never-trimmed.md)
- [A small gzip file of metadata killed each leader in turn](iceberg-metadata-kills-leaders.md)
- [A short script with `IDENTIFIER` runs each leader out of heap](identifier-exhausts-leaders.md)
- [A batch of large jobs passed the size of a Raft entry](large-batch-deposes-leader.md)
- [A new coordinator that started before `state` was mounted founded a pool of its own](late-mount-founds-own-pool.md)
- [A leader that alone could not reach S3 led on, if its state was a folder](leader-without-store-stays.md)
- [One team's long polls shut everyone out of the API](long-polls-take-all-connections.md)
- [Sampling JSON files of one long line ran the leader out of heap](long-records-kill-leader.md)
- [One table of long records below a slow prefix held up other teams' submissions](long-records-wait-for-slow-prefix.md)
- [Delete files multiplied the plan beyond the heap](many-deletes-crash.md)
- [Many dependents stalled the leader's loop for minutes](many-dependents-stall-leader.md)
- [Many listings at once filled the leader's heap](many-listings-kill-leader.md)
- [Many scripts with large sessions stopped each leader](many-sessions-kill-leaders.md)
- [A node that started while DNS was away was never restarted](name-lookup-ends-nodes.md)
- [A team's named table was used with an operator's rights](named-table-borrows-operators-rights.md)
- [Named tables filled the coordinators' heaps](named-tables-kill-coordinators.md)
- [Jackson kept users' names outside every budget](names-kept-without-budget.md)
- [A new coordinator with other credentials took a `state` of 0.2.0](new-coordinator-claims-old-state.md)
- [A new coordinator that started first is refused a backup of 0.2.0](new-coordinator-first-is-refused.md)
- [New credentials left the lost operator's token in force, and had none of their own](new-credentials-keep-lost-token.md)
- [A new generation held every testimony since the last checkpoint at once](new-generation-holds-all-testimonies.md)
- [One unreadable plan stopped all scheduling](one-plan-stops-all.md)
- [Other nodes' folders inside `allowed` were open to jobs](other-nodes-folders-open.md)
- [A backup with no owner could not be restored on new machines](ownerless-backup-needs-old-machines.md)
- [One submission stopped every coordinator for good](poison-record.md)
- [A property put metadata in another team's folder](property-writes-outside-grant.md)
- [PURGE kept the files of a REST catalog's table](purge-keeps-files.md)
- [Pinning many tables with footers of megabytes still ran the leader out of heap](queued-footers-kill-leader.md)
- [A coordinator whose threads had died lived on for another 22 s](ratis-hides-dead-threads.md)
- [A gateway's redirect was taken for success](redirect-revokes-nothing.md)
- [Refusals listed a closed folder](refusals-name-closed-files.md)
- [A submission was refused, and its first try ran](refused-submission-runs.md)
- [A replaced coordinator that woke ended a generation every ten seconds](replaced-coordinator-wakes.md)
- [A coordinator that had not joined took the replaced operator token](replaced-operator-token-returns.md)
- [A restore brought back coordinators that had been removed](restore-keeps-retired-coordinators.md)
- [A restore without metadata listed a whole folder for each testimony](restore-lists-for-each-testimony.md)
- [Running workers ignored a restored leader for good](restore-loses-workers.md)
- [Results' columns filled the coordinators' heaps](result-columns-fill-coordinators.md)
- [A retired coordinator put its old list back in force](retired-coordinator-returns.md)
- [A waiting job read a file that was written after its grant was revoked](revoked-grant-still-pins.md)
- [A job went on reading after its grant was revoked](revoked-read-goes-on.md)
- [An operator's UPDATE of a team's table outlived the team's grant to read](revoked-read-spares-update.md)
- [A revoked token kept its team from connecting](revoked-token-holds-connections.md)
- [A revoked token still fetched rows](revoked-token-still-fetches.md)
- [A request that had begun before its token was revoked still submitted a job](revoked-token-submits.md)
- [A second pool on the same state took over the first's jobs and tokens](second-pool-takes-state.md)
- [Scripts with many large variables run each leader out of heap](session-exhausts-leaders.md)
- [A silent bucket held up first uploads to any other](silent-bucket-holds-first-uploads.md)
- [One folder's unanswered reads stopped another team's job](silent-prefix-stops-others.md)
- [A large submission deposed a leader at every try on a slow link between coordinators](slow-link-between-coordinators.md)
- [A follower that catches up on a slow link deposes the leader](slow-link-still-deposes-leader.md)
- [Pins below a slow prefix kept the turns that tables with many footers need](slow-pins-take-all-turns.md)
- [A healthy submission waited behind the reads of another's slow prefix](slow-prefix-fills-read-window.md)
- [Two tables below a slow prefix took all the threads that read footers](slow-prefix-takes-read-threads.md)
- [A slow link to the store deposed every leader once a checkpoint was due](slow-store-checkpoint-loop.md)
- [No leader was elected while the coordinators' disks took a second to sync](slow-sync-no-leader.md)
- [One slow table held up every commit](slow-table-stalls-others.md)
- [One team's sockets shut out all others, or filled the heap](sockets-escape-team-limit.md)
- [A coordinator that had missed two changes of the list put the first back](stale-list-returns.md)
- [A state that was restored from plain files could not be read](state-backup-unreadable.md)
- [A coordinator failed every join once its planning had been stopped](stopped-planning-spoils-a-class.md)
- [Thousands of jobs that ended together deposed one leader after another](sweeps-depose-leaders.md)
- [A few seconds without threads stopped all planning for good](thread-limit-stops-planning.md)
- [Seconds at the limit of threads left live coordinators with no leader](thread-limit-wedges-coordinators.md)
- [Two workers of one name kept a new leader from running any job](twin-worker-stops-jobs.md)
- [A state folder that was unmounted for seconds left a gap that later stopped the pool](unmounted-state-tears-witness.md)
- [Coordinators that were removed during the upgrade stayed in the list for good](upgrade-ignores-new-list.md)
- [Calls that waited filled a coordinator with their messages](waiting-calls-fill-heap.md)
- [Submissions that waited for their turn filled the leader's heap](waiting-requests-kill-leader.md)
- [A few watches held up every request](watch-stalls-leader.md)
- [Pinning a wide Parquet table ran the leader out of heap](wide-footers-kill-leader.md)
- [One wide `CREATE TABLE` stopped every coordinator](wide-table-stops-every-coordinator.md)

## A job hangs, kills a worker, or fails for no fault of its own

- [A run that was marked failed left its dead task's job running](airflow-run-failed-after-death-publishes.md)
- [A subquery that used another's alias was an internal error](alias-of-a-subquery.md)
- [A clean file that ended in rows of `All` was read twice, and a cancel did not stop that](all-row-rereads-file.md)
- [A split that had to run alone waited for ever, or shut other jobs out for ever](alone-behind-long-task.md)
- [An append failed beside a widening or a new partitioning](alter-fails-append.md)
- [A row of `ALTER`s uses up a statement's tries](alters-use-up-tries.md) (open)
- [`->>` was refused after `DISTINCT`, `any_value` or a lateral `LIMIT`](arrow-refused-after-grouping.md)
- [A row with a bad key is paired with every row, if a subquery that reads both tables guards the key](bad-key-meets-all-rows.md) (open)
- [A worker without the shared mount called an upload gone](bare-mount-point-loses-upload.md)
- [A disk that was away for a moment failed its readers](brief-unmount-fails-jobs.md)
- [After a change of leader, disks that were full for a moment failed a job](briefly-full.md)
- [Many changes of one name gave `OUTCOME_UNKNOWN`, with no fault](busy-name-is-unknown.md)
- [A job that only waited was blamed for three crashes](bystander-blamed-for-crashes.md) (open)
- [A check in `CACHE TABLE` never ran](cached-check-is-skipped.md)
- [A cached view fails once the files of its rows are gone](cached-rows-need-their-files.md)
- [After a restart, a cancel of an older job waited without limit for a look at its output](cancel-after-restart-waits-for-output.md)
- [A committing job could not be cancelled, even while nothing could be published](cancel-loses-between-uploads.md)
- [Searches of cancelled jobs piled up](cancelled-regexes-pile-up.md)
- [`DROP SCHEMA … CASCADE` gave `OUTCOME_UNKNOWN` if another dropped one of its views](cascade-race-is-unknown.md)
- [A `CASE` on the left of `IN` does not guard its subquery](case-before-in-unguarded.md)
- [A cast in the `ON` of a correlated subquery failed on rows that no outer row asks for](cast-below-correlation-unguarded.md)
- [A cast key between two subqueries pairs all rows](cast-key-between-subqueries-pairs.md)
- [Two cast keys made a join store all pairs of a key with few values](cast-keys-store-all-pairs.md)
- [A catalog gateway's redirect to a page refused a job as `ACCESS_DENIED`](catalog-redirect-refuses-job.md)
- [A catalog's secret that was refused for five seconds failed committing jobs](catalog-secret-fails-commits.md)
- [A chain of steps that each have a cast in a subquery is refused as too large](chained-guards-too-large.md)
- [Nine lateral items with casts, each reading the two before it, are refused as too large](chained-limits-too-large.md)
- [A `chmod` or a hard link of a local input fails its readers](chmod-fails-reader.md) (open)
- [Clean CSV files are refused by the checks for totals, titles and decimal commas](clean-csv-refused-by-chance.md) (open)
- [A script that had passed its look was doubted again](cleared-script-doubted-at-failover.md)
- [Writes failed as BAD_DATA if any writer's clock had been ahead of the leader's](clock-behind-fails-tables.md)
- [A jump of the wall clock failed jobs for `--time`](clock-jump-passes-time-limit.md)
- [A statement's clock had microseconds, which Parquet's interval lacks](clock-microsecond-fails-age.md)
- [A job waited for ever on a deleted bucket](committing-bucket-gone.md)
- [A local output that did not fit twice filled the disk for ever](committing-disk-full.md)
- [A name of over 255 bytes stayed committing](committing-for-ever.md)
- [An output onto a named pipe was uploaded anew for ever](committing-onto-a-pipe.md)
- [A compaction failed a job that overwrites, though no row had changed](compaction-fails-overwrite.md)
- [`compare` lost a table that its script had renamed](compare-loses-renamed-table.md)
- [A condition failed on a row that its join removes](conditions-fail-on-dropped-rows.md)
- [A connection's variable could name only those that sort before it](connection-variable-unfilled.md)
- [A coordinator exited with the code that is never retried, for a fault that would pass](coordinator-gives-up-on-temp-folder.md)
- [A dropped table that is copied back stays hidden](copied-back-table-is-hidden.md) (open)
- [Within a correlated subquery, a join's cast is unguarded in the copy that a lateral item makes](copied-join-unguarded.md)
- [A copy of a pool shares its keys](copied-pool-shares-keys.md)
- [A column of Parquet dates and CSV numbers broke every query of its table](crash.md)
- [After a failover, a creation waited for an unrelated table](creation-waits-for-other-table.md)
- [An outage of STS failed jobs](credentials-outage-fails-jobs.md)
- [A stage was made again though all its holders had drained](crossing-complaint-drops-copies.md)
- [The leader's sums of CSV files grew with a scan's tasks](csv-sums-grow-with-tasks.md)
- [An empty 200 to the opening of an upload left the job running for ever](cut-create-hangs.md)
- [A job never ended if the only worker that reached the store could not fetch from the other](cut-off-worker-alone-reaches-store.md)
- [The one worker that stayed cut off kept the healthy ones out of use](cut-worker-keeps-healthy-out.md)
- [Workers that could not reach each other undid each other's runs for minutes](cut-workers-crawl.md)
- [One damaged table failed `SHOW TABLES` of its schema](damaged-table-fails-list.md)
- [A damaged view or function failed the lists of its schema](damaged-view-fails-lists.md)
- [A dbt model with a capital was built only once](dbt-model-with-capital.md)
- [A follower voted but took no entries, so no leader got ready](deaf-follower.md)
- [Five nested `NOT IN` subqueries with casts are refused](deep-not-in-refused.md)
- [A deposed leader aborted its successor's upload](deposed-leader-aborts-upload.md)
- [A deposed leader's drop or expiry could delete files that the next leader's jobs had pinned](deposed-leader-deletes-pinned-files.md)
- [A derived table's cast fails on a row that no outer row asks for](derived-cast-unguarded.md) (open)
- [A fetch never ended after the worker had been out of descriptors](descriptors-fetch.md)
- [A worker that was out of descriptors never reconnected to a coordinator](descriptors-link.md)
- [A task that hung on a draining worker was never tried on the only other](drained-hung-disk-stalls-job.md)
- [`DROP TABLE` failed the jobs that had pinned the table](drop-fails-reader.md)
- [A healthy duplicate was stopped because the task that it replaced still ran](duplicate-stopped-for-hung-twin.md)
- [A dynamic overwrite was refused after a change of partitioning](dynamic-overwrite-after-new-partitioning.md)
- [On an empty night, `year(day + INTERVAL 1 DAY)` was refused](empty-date-taken-for-interval.md)
- [Many empty gzip members overflowed the stack](empty-gzip-members.md)
- [Over HTTP, the second of two equal dbt hooks fails](equal-hooks-fail-over-http.md) (open)
- [An EXISTS whose outer side was the smaller tried every pair of each key](exists-on-few-keys.md)
- [An `EXISTS` over two tables that only the outer row ties makes every matching pair](exists-over-two-tables-pairs-rows.md)
- [An `EXISTS` over two tables with a time window on each makes all pairs of a key](exists-time-window-pairs.md)
- [An expiry left a job in doubt that was older than its table](expiry-doubts-first-append.md)
- [An expiry failed a job that was being planned](expiry-fails-job-being-planned.md)
- [An expiry under load left files that no snapshot names](expiry-leaves-orphans.md)
- [An expiry waited for other teams' planning](expiry-waits-for-others-planning.md)
- [A fetch failed after a minute without a leader](fetch-fails-without-leader.md)
- [A file without an ETag was not pinned](file-without-etag-is-not-pinned.md)
- [One team's file failed SHOW SCHEMAS for all](foreign-schema-file-fails-list.md)
- [A table's commit that had no room could not be given up](full-disk-table-commit-uncancellable.md)
- [A store that was only full failed reads, and had workers set aside](full-store-fails-reads.md)
- [A job with an output could not read an old version of a given table](given-table-has-no-versions.md)
- [A glob needed a disk that gave it no file](glob-needs-unrelated-disk.md)
- [A subquery's guard pairs all rows when a cast filter comes before a cast key](guard-before-cast-key-pairs.md)
- [A cast failed on a row that its guard removed, in four places](guard-does-not-hold.md)
- [An `if` did not guard a subquery's column within `try_add`](guard-lost-under-try.md)
- [A cast in a subquery failed on rows that a CASE kept from it, under grouping sets](guard-under-grouping-sets.md)
- [A subquery's column failed on rows that the outer query had excluded](guarded-column-fails.md)
- [Four conditions with a `CASE` of subqueries before `NOT IN` were refused](guarded-ins-refused.md)
- [A table from an empty column refuses a later fraction](guessed-type-refuses-fraction.md) (open)
- [A healthy worker's quarantine was drawn out to a faulty one's](healthy-worker-serves-long-term.md)
- [A part that the store takes in late can leave its upload open](held-part.md) (open)
- [A mount below a hidden folder blocked its table for good](hidden-mount-blocks-table.md)
- [A hot `string_agg` beside another aggregate killed a small worker](hot-string-agg-exhausts-heap.md)
- [A cut window that reached over 2,048 rows failed as INTERNAL_ERROR](hot-window-long-offset.md)
- [A healthy worker was blamed for ever for another's hung disk](hung-disk.md)
- [A file that is imported after a list or struct was renamed is refused](imported-after-nested-rename.md)
- [An earlier inequality does not guard the cast keys of a subquery over two tables](inequality-leaves-outer-cast-unguarded.md)
- [An interrupted drop blocked its name and its schema](interrupted-drop-blocks-schema.md)
- [A variable took no interval from a query](interval-variable.md)
- [Hive's JDBC driver cannot read a date before year 0](jdbc-cannot-read-bc-date.md) (open)
- [A repeated close failed JDBC's next statement](jdbc-lost-close-fails.md)
- [A join on a cast tried every pair if a subquery was written before it](join-key-after-subquery.md)
- [A join of an integer to a double tried every pair](join-of-integer-and-double.md)
- [Planning 150 joins took ten times as long](join-order-compares-all-moves.md)
- [A join's table copied a repeated text once for each row](join-unpacks-repeated-text.md)
- [A large entry on a slow link between coordinators still deposes leaders](large-entry-deposes-leader.md)
- [One large footer made a pin read all other files one at a time](large-footer-ends-read-ahead.md)
- [A large output of wide rows failed after its scan, for the size of its plan](large-output-plan-limit.md)
- [Parquet pages of 10 MiB failed on workers of 256 MB](large-pages-fail-on-small-workers.md)
- [A proxy's second copy of a creation left a hidden name in a REST catalog](late-copy-leaves-hidden-name.md) (open)
- [A late creation outlived the job that wrote its rows](late-creation-leaves-twin-table.md)
- [A late column failed a query that could not mean it](late-key-fails-unrelated-query.md)
- [A late second PUT changed a data file's ETag under KMS, and failed a reader](late-put-changes-kms-etag.md)
- [A lateral cast fails on a row that a comma join drops](lateral-cast-below-comma-join.md)
- [A cast key that follows a subquery can still pair all rows](lateral-cast-hides-late-key.md)
- [A leader whose only worker hung never handed over](leader-among-hung-disks.md)
- [The leader kept only workers that lacked the store](leader-among-the-cut-off.md)
- [A leader whose workers could do nothing kept the lead](leader-among-useless-workers.md)
- [A worker of 256 MiB could not write a full row group](least-worker-cannot-write-row-group.md)
- [`try_sum` failed past 38 digits](lenient-sum-overflows.md)
- [Two tables of a subquery that only the outer row ties were paired in full](lifted-conditions-leave-no-key.md)
- [A symbolic link to itself in a table's folder hung the submission](link-loop-hangs.md)
- [A disk that was full for a moment failed a job as ACCESS_DENIED](local-open-denied.md)
- [With a local state, a restart puts a job in doubt](local-restart-doubts-job.md)
- [A split that had to run alone waited for as long as every worker had a long task](lone-split-waits-for-long-tasks.md)
- [A chain of 1,000 terms was refused, and a shorter one could fill the stack](long-chain-refused.md)
- [An expiry that took over five minutes could forget a job's plan](long-expiry-forgets-plans.md)
- [A stream of short jobs kept a long one from its turn at the disks](long-job-never-gets-turn.md)
- [A table of groups doubled its text unforeseen](long-keys.md)
- [A chain of some hundreds of `LIKE`, `BETWEEN` or `::` terms is refused](long-like-chain-refused.md)
- [One long text killed a worker](long-list-kills-worker.md)
- [Long lists after short ones ran a scan out of memory](long-lists-after-short-fail.md)
- [A plain query of long texts failed as "Planning could not be stopped"](long-texts-fail-planning.md)
- [Aggregates of values of 10 MiB killed workers](long-values-aggregate-exhausts-heap.md)
- [`EXECUTE IMMEDIATE` refused a variable that a parameter had only looked up](looked-up-variable-refused.md)
- [A script that had lost a race to create a table held up the other losers](lost-creation-blocks-other-scripts.md)
- [A lost reply to a schema's note left its change in doubt](lost-note-is-unknown.md)
- [A schema's lost request gave `OUTCOME_UNKNOWN`, and a late one revived it](lost-schema-request-is-unknown.md) (open)
- [Coordinators that brought a lost state up to date could not bring back its plans](lost-state-loses-plans.md) (open)
- [A window over 1,000 large, even partitions needed more than 2,000 stages](many-hot-partitions.md)
- [Each job on a table of many disks took minutes to submit](many-mounts-slow-every-job.md)
- [A table of 3,000 wide partitions ran its worker out of heap](many-partitions-crash-worker.md)
- [A split that drew the kernel's out-of-memory killer was tried for ever](memory-killer-never-blamed.md)
- [A sound table whose totals were too high was refused once its history had expired](miscounted-list-refused.md)
- [A query stalled after its pool's folder was moved](moved-pool-stalls-query.md)
- [Names such as interval, div and range were taken for syntax](name-as-syntax.md)
- [The guard of a subquery inside another paired all rows](nested-cast-subquery-crosses.md)
- [Nested subqueries with casts made plans that doubled at each level](nested-casts-multiply-plan.md)
- [An `EXISTS` two levels down pairs its table with all the outermost rows](nested-exists-pairs.md)
- [A lateral subquery with a `LIMIT` inside another pairs all rows](nested-lateral-pairs-rows.md)
- [A new leader charged a shared exchange to each of its readers](new-leader-bills-shared-exchange.md)
- [A night refused a check that followed `USE`](night-refuses-check-script.md)
- [A night refuses a query after `USE`](night-refuses-query-after-setup.md) (open)
- [In a catalog with no rename, creations and drops never ended](no-rename-hangs-creation.md)
- [Two levels of subqueries with a `NOT IN` under an `OR` were refused](not-in-under-or-refused.md)
- [A condition with a cast did not guard the next one](null-guard-passes-bad-row.md)
- [A cast in `IS NOT DISTINCT FROM` was no key in a guard](null-safe-cast-key-lost-in-guard.md)
- [A cast failed on a zone's name in a row that a join removes](objection-on-a-removed-row.md)
- [Keys that the store did not know failed jobs, if `state` was local](old-keys-fail-jobs-with-local-state.md)
- [One worker with a bad temporary folder failed Parquet jobs for good](one-bad-temp-folder-fails-jobs.md)
- [A file of one column was refused for its semicolons](one-column.md)
- [A new leader failed a job on the word of one worker with stale keys](one-stale-worker.md)
- [A worker under another uid uploaded anew for ever](other-uid-never-uploads.md)
- [Nothing in the `ON` of an outer join guarded its subquery](outer-on-unguards-subquery.md)
- [A warehouse's `DROP VIEW` gave `OUTCOME_UNKNOWN` if it got no reply and another dropped the view](overtaken-view-drop-is-unknown.md)
- [In a REST catalog, an `ALTER SCHEMA` that had been answered could end as `OUTCOME_UNKNOWN`, or act again](answered-schema-change-is-unknown.md)
- [A job with `overwrite` failed for an output that was written before it was accepted](overwrite-after-409-fails.md)
- [A job that was accepted just as its output's last job ended failed as `OUTPUT_EXISTS`](overwrite-race-fails.md)
- [A script's own ALTER counted as a change of its input](own-alter-counts-as-change.md)
- [A creation in a REST catalog ends as `OUTCOME_UNKNOWN` if another job drops it at once](own-drop-doubts-creation.md) (open)
- [One machine's own `/mnt` was taken for a shared disk](own-parent-folder-refused.md)
- [id-$n was read as one name](parameter-after-minus.md)
- [A condition on a number parameter stayed above joins](parameter-filter-stays-above-join.md)
- [A Parquet dictionary was held twice, and reserved once](parquet-dictionary-exhausts-heap.md)
- [A Parquet table refused options that Parquet ignores](parquet-table-refuses-harmless-option.md)
- [A worker's short pause failed its job as DISK_FULL, if the other disks were full](pause-beside-full-disk-fails-job.md)
- [A worker that was once out of descriptors failed every local read](poisoned-class.md)
- [A commit failed the jobs that read its table](racing-commit-fails-readers.md)
- [Racing creations of one view stopped each other](racing-view-creations-livelock.md)
- [Racing appends failed where a catalog draws its folders at random](random-folders-fail-appends.md)
- [A rank of texts that begin alike grouped its rows again and again](rank-of-long-prefix.md)
- [Reading ahead killed a small worker](read-ahead-exhausts-heap.md)
- [A token that AWS refused at a HEAD failed jobs](refused-token-fails-look.md)
- [A folder that is made where a mount point was removed still blocks jobs](remade-mount-point-still-blocks.md)
- [Runs that were made again counted twice against `--written`](remade-runs-pass-written-limit.md)
- [A job below a removed mount point never ended](removed-mount-point-still-blocks.md)
- [A folder that once held a mount point got 503 for good](removed-parent-of-mount-point-blocks.md)
- [A window's sort sized its batches by codes, not by text](repeated-text-crashes-workers.md)
- [A statement that was planned again counted its memory twice](replan-counts-memory-twice.md)
- [A replica's old reply was believed over a confirmed write](replica-fails-statements.md)
- [A plain restart of all coordinators failed scripts](restart-fails-script.md)
- [Restarts were blamed on planning, and crashes on nothing else](restarts-blamed-on-planning.md)
- [A restored statement that had lost its race stood still](restored-loser-hangs.md)
- [A restored statement stood still if its script had committed since](restored-loser-still-hangs.md)
- [A disk that is retired while its parent has another name blocks its table](retired-disk-returns-with-parent.md)
- [`compare` refused a script that had dropped its own schema](retry-refused-after-own-cascade.md)
- [After a NOT IN of several columns, a join on a cast tried every pair](row-not-in-hides-pairs.md)
- [NOT IN of several columns tried every pair](rows-not-in-subquery.md)
- [`DROP SCHEMA` made a racing creation end as `OUTCOME_UNKNOWN`](schema-drop-doubts-creation.md)
- [A script left its changes of a catalog half done](scripts-have-no-sweep.md)
- [A job hung after one backup was restored twice](second-restore-hangs-jobs.md)
- [A dbt seed of 6,000 rows was refused](seed-passes-limit-of-text.md)
- [A shared exchange sized its pieces by codes, not by text](shared-exchange-crashes-workers.md)
- [A job failed for a file that its filter skips, if other jobs read the same table](shared-exchange-fails-for-skipped-file.md)
- [Jobs waited for a throttled folder that they all filtered out](shared-exchange-waits-for-skipped-folder.md)
- [Readers that were uploading had their shared exchange remade for ever](shared-remade.md)
- [`INTERVAL -'2:30' HOUR TO MINUTE` failed, and so did the least BIGINT `DIV -1` with ANSI off](sign-before-interval-text.md)
- [A summary that was slow to cross was asked for again for ever](slow-link-summary-loop.md)
- [A large job and a few small ones stood still on a full disk](small-jobs-lock-full-disk.md)
- [A sort that could have spilled failed its job for lack of heap](sort-doubles-past-heap.md)
- [A sort copied a repeated text once for each row, and killed its worker](sort-unpacks-repeated-text.md)
- [Spark's dialect refused a filter on folders of times with offsets](spark-folder-with-offset-refused.md)
- [In Spark's dialect, `hour` refused a CSV file's time of day](spark-hour-of-csv-time.md)
- [Unnesting a text cost the square of its parts](split-into-many-parts.md)
- [daybreak sql took a comment for an option](sql-command-takes-comment-for-option.md)
- [Nothing could be created where a staged table keeps its folder](staged-table-holds-its-folder.md)
- [A rotation of keys failed jobs at once](stale-keys.md)
- [Old keys on the leader alone failed a job for good](stale-leader-fails-jobs.md)
- [Tasks that waited for a slow store were taken for endless, and cancelled](stalled-tasks-taken-for-endless.md)
- [A worker that was slow over an order was given up](starved-new-worker-given-up.md)
- [A query fails or hangs once its state is moved from a bucket to a disk](state-moved-to-disk-fails-query.md)
- [Overwriting a colleague's file in a sticky folder stayed committing](sticky-folder-commits-for-ever.md)
- [Three seconds of a gateway's 404 failed a job as INPUT_CHANGED](store-gateway-404.md)
- [Three seconds of a gateway's 302 failed a job as ACCESS_DENIED](store-redirect-fails-job.md)
- [A stored function could not name its parameter as `f.x`](stored-function-parameter.md)
- [A subquery's guard paired all rows of two tables](subquery-guard-crosses-tables.md)
- [One kill during a local write failed the jobs that came after](sweep-fails-readers.md)
- [A table failed for memory where one object succeeded](table-file-does-not-spill.md)
- [On NFS, a local folder cannot always show that it published](taken-link-is-unknown.md) (open)
- [A changed table's column could not have its schema](target-lacks-its-schema.md)
- [A temporary view could not read a stored view by its schema](temporary-view-misses-qualified-view.md)
- [A worker that could not start a thread failed a job as out of memory](thread-limit-fails-job.md)
- [A worker that could not start a thread neither went on nor exited](thread-limit-wedges-workers.md)
- [A throttled output failed its job as DISK_FULL, if one worker's disk was full](throttle-beside-full-disk-fails-job.md)
- [A job beside a throttled upload killed a small worker](throttled-heap.md)
- [A job that had been throttled stood still when its one task hung](throttled-job-on-hung-disk.md)
- [A job kept its turn at the disks while the leader could not open or complete its upload](throttled-open-keeps-turn.md)
- [A job waited for the disks behind one that the store held up](throttled-turn.md)
- [A refusal to tidy kept statements from ending](tidying-holds-up-statements.md)
- [Each `AT TIME ZONE` multiplied the work of those inside it](time-zones-multiply.md)
- [A job that fitted nowhere never failed while one worker was cut off from the store](too-large-beside-cut-off-worker.md)
- [A join that fits nowhere waits for a worker that is cut off from the store](too-large-join-waits-for-cut-off-worker.md)
- [A job that fitted nowhere never failed beside a worker with stale keys](too-large.md)
- [For its trail, a job waited for a catalog or a warehouse that it did not use](trail-holds-up-job.md)
- [A coordinator's trial of the store left an upload open](trial-upload-left-open.md)
- [`try_cast` and `try_divide` failed their job on a time or an interval](try-forms-fail-on-times.md)
- [A task that stuck on two workers was never tried on a third](two-hung-disks-stall-job.md)
- [A value that is too large fails a subquery in a row that no outer row asks for](unasked-value-too-large.md) (open)
- [A month of tables under `UNION ALL BY NAME` could not be planned](union-by-name-chain-not-planned.md)
- [On Unity Catalog, `CREATE TABLE` and `SHOW TABLES` never ended](unity-catalog-hangs.md)
- [A test wiped a member that the witness had never seen](unmarked-member-fails-joining-test.md)
- [A local `state` that was away for seconds failed appends for good](unmounted-state-fails-append.md)
- [An unnest after two tables kept them from being joined by a key](unnest-hides-join-key.md)
- [The runs of a job whose plan was unread kept other jobs off a disk](unread-plan-holds-disk.md)
- [An unmounted disk held up jobs that could not read it](unrelated-disk-blocks-inputs.md)
- [A summary that fitted no message was asked for again for ever](unsendable-summary-loops.md)
- [Tasks in a full queue, and those that ran alone, were never tried elsewhere](unstarted-and-lone-tasks-never-late.md)
- [A pool's own updates of one table failed each other](updates-fail-each-other.md)
- [An upgrade from 0.4.0 ended scripts as `OUTCOME_UNKNOWN`](upgrade-doubts-scripts.md)
- [An upgrade failed a creation that had not committed, and spoke of a restore](upgrade-fails-creation.md)
- [A job that waited during the upgrade failed on a row that its join drops](upgrade-fails-guarded-cast.md)
- [New rules broke the views and functions that 0.4.0 had stored](upgrade-fails-partial-aliases.md)
- [An upgrade failed three kinds of waiting job](upgrade-fails-waiting-jobs.md)
- [A store that lost every upload was uploaded to for ever](upload-always-gone.md)
- [A spilled part was read back a whole chunk at a time](uploads-exhaust-heap.md)
- [A `CREATE VIEW` during the `DROP TABLE` of its name failed the table's readers](view-creation-deletes-pinned-files.md)
- [A job that wrote to a view's name stayed committing for ever](view-name-hang.md)
- [In format 1, a partition field that came and went failed an append](void-field-fails-append.md)
- [A scan of 50 columns of text, which 0.2.0 answered, fails on a worker of 512 MB](wide-dictionaries-now-fail.md)
- [550 million rows of 110 numbers failed after their scan](wide-output-bounds.md)
- [A table of many wide partitions was written again for ever](wide-partitions-hang.md)
- [A row of over 2 MiB failed its result](wide-row-fails-result.md)
- [A stage of wide rows was made again for ever, because its summary could not be sent](wide-rows-summary.md)
- [A sort of 4,000 columns killed a small worker](wide-sort-merge-exhausts-heap.md)
- [A job that fitted the pool failed as `DISK_FULL` while one worker was being replaced](wiped-worker-fails-job-that-fits.md)
- [A subquery in ORDER BY could not read a WITH query](with-in-order-by.md)
- [A small worker passed `--memory`](worker-passes-its-memory.md)
- [One slow plan kept all workers from a new leader for 5 s](workers-join-new-leader-late.md)
- [A job failed at once if only the leader had its disk](workers-without-disk-fail-job.md)
- [Most tables of a year's clean CSV files were refused](year-of-clean-csv-refused.md)
- [Text from `zstd --long` took a worker far past `--memory`](zstd-window-passes-memory.md)

## False statements

- [A job stayed late for another team's cancelled job](after-makes-others-late.md)
- [A deferred task outlived its timeout](airflow-deferred-never-times-out.md)
- [A task that is marked failed after its process died still publishes](airflow-failed-after-death-publishes.md)
- [With no triggerer, a task that was marked failed still published](airflow-failed-without-triggerer.md)
- [A retry whose parameters had changed was always refused](airflow-retry-never-runs.md)
- [Templates in a `Table` were not rendered](airflow-table-not-templated.md)
- [`airflow tasks test` reported an old job's success](airflow-tasks-test-runs-nothing.md)
- [A task that timed out while submitting left its job to publish](airflow-timeout-leaves-job.md)
- [A script's cancellation was answered as too late, and then worked](cancel-reply-says-too-late.md)
- [A creation that loses its schema leaves its data files](cascade-keeps-creations-files.md) (open)
- [A `chown` or `chmod` of the coordinators' folders was taken for a restore](chown-taken-for-restore.md)
- [A job that only the leader had left to publish was said to wait for workers](committing-job-awaits-workers.md)
- [A job that was shown as committing was then cancelled](committing-then-cancelled.md)
- [A test of running totals failed now and then](copies-fail-totals-test.md)
- [The manual said that every copy of a grant gets the first answer](copy-of-grant-gets-another-answer.md)
- [A test asked which of two limits a plan meets first](costly-jobs-test-races-collector.md)
- [`credentials` replaced another pool's `cluster.json`](credentials-overwrites.md)
- [A deposed leader answered 409 for a key whose job had succeeded](deposed-leader-refuses-key.md)
- [A deposed leader's sweep can abort the next job's upload](deposed-sweep-aborts-upload.md)
- [`down` on a copy of a folder killed the original's nodes](down-on-copy-kills-original.md)
- [`drain --wait` exited with 0 while the worker held the only copy of needed runs](drain-wait-returns-early.md)
- [A table that is dropped just after a commit gives `OUTCOME_UNKNOWN`, with no lost reply](drop-before-look-is-unknown.md) (open)
- [The fault check said that an output was written twice](embedded-store-mixes-versions.md)
- [After a restore, the only advice was to lose what intact folders held](empty-folder-outruns-restore.md)
- [A sound job was refused when a column had no value](empty-night-refused.md)
- [An ended job's page stayed open after its token was revoked](ended-page-outlives-token.md)
- [An EXISTS that cast an outer column failed unless the query selected that column](exists-casts-outer-column.md)
- [An expiry beside an insert deleted no file](expiry-beside-insert-deletes-nothing.md)
- [A failed rename out of a transit moved its table](failed-recovery-moves-table.md)
- [A new leader did not sweep a late creation](failover-forgets-late-creation.md)
- [A busy leader gave healthy workers up, and then asked them all again](false-silences.md)
- [`find("")` gave the newest job](find-of-empty-key.md)
- [A job failed with its output in place, after a whole folder was put back](folder-restore-fails-published.md)
- [Night was green for work that could not fit](forecast-counts-drained-workers.md)
- [A session that had grown too large was blamed on the wrong statement](full-session-blames-next.md)
- [A gateway's code, or a 401 after a leader fell, was reported as the refusal of a job that ran](gateway-code-after-lost-reply.md)
- [A gateway's JSON error was taken for the pool's refusal, so a job was run twice](gateway-json-is-refusal.md)
- [A late job turned green after a failover](green-after-failover.md)
- [A job that would be late turned green as it started](green-as-chained-job-starts.md)
- [The Night page was green for a job whose partition had grown](green-night-misses-large-partition.md)
- [Hadoop's temporary file made a table unusable](hadoop-temp-file.md)
- [After `up` was stopped, `down` left nodes running](interrupted-up-orphans-nodes.md)
- [One worker with a slow link from the leader held up every team's jobs](kept-slow-worker-holds-jobs.md)
- [A cast became the key of a large join ahead of the subquery that guarded it](key-passes-its-guard.md)
- [A late note gave `OUTCOME_UNKNOWN` where a folder may have one table](late-note-is-unknown.md)
- [A lateral cast below a `RIGHT` or `FULL` join failed on a row that the `WHERE` drops](lateral-below-outer-join-fails.md)
- [A path through a link to an absent disk got 403](link-to-absent-disk-is-refused.md)
- [Jobs fail instead of waiting when a link in their table leads to a disk that is away](links-in-table-fail-on-unmount.md)
- [SHOW TABLES left out tables whose names no statement can use](list-leaves-tables-out.md)
- [LOCATION was accepted over another table](location-over-live-table.md)
- [The rename of a view with a long history failed, but acted](long-history-rename-fails.md)
- [A job did not show the loss of a worker that died with the leader](loss-with-leader-not-shown.md)
- [A job that lost the race to create a table ended as `OUTCOME_UNKNOWN`](lost-creation-race-unknown.md)
- [A plain 409 ended as OUTCOME_UNKNOWN](lost-race-unknown.md)
- [A submission with no answer could not be tried again safely](lost-submission-hides-key.md)
- [The median of two tasks was the longer one](median-of-two-tasks.md)
- [A file's name that is not UTF-8 was reported as a replaced input](message.md)
- [A moved pool said that its results had expired](moved-pool-loses-results.md)
- [A change of the coordinators' list left the loser of a race in doubt](new-list-taken-for-restore.md)
- [Two odd partitions were reported as damage to the table](odd-partition-called-damage.md)
- [Below an outer join, a lateral cast is not guarded by a condition that nulls pass](outer-join-unguards-lateral.md)
- [`DROP SCHEMA` succeeded while its request was on its way](overtaken-schema-drop-lands-late.md) (open)
- [An overwrite left a sound table that was then refused](overwrite-makes-table-unreadable.md)
- [A script's own ALTER hid another job's](own-alter-hides-others-alter.md)
- [A script's own write hides another job's `ALTER` from `compare`](own-write-hides-others-alter.md)
- [A version that stopped a creation stayed after one failed delete](placeholder-version-stays.md) (open)
- [A pool of three spoke of "a majority of the 1 coordinators"](pool-of-one-between-generations.md)
- [Progress fell to nothing at a failover, and no worker was said to be up](progress-jumps-at-failover.md)
- [Python's query raised Refused after it had acted](python-query-refused-after-acting.md)
- [Work that the next leader redid was not counted as redone](redone-work-uncounted-after-failover.md)
- [A job failed though a copy of its commit had landed](refused-commit-rejected-unseen.md)
- [A submission got 403 while the leader's keys were refused](refused-keys-refuse-submission.md)
- [With TLS, a worker of another release did not log why it was refused](refused-worker-says-nothing.md)
- [A coordinator that was removed while it ran never exited](removed-coordinator-lives-on.md)
- [Files that an expiry had spared stayed if their table was renamed or dropped](renamed-table-keeps-spared-files.md)
- [A revocation that worked was reported as refused](repeated-revoke-reports-refusal.md)
- [A restored script made a finished change of the catalog again](restored-change-is-made-again.md)
- [After a restore, a job that found its own object left its second upload open](restored-job-leaves-upload.md)
- [A restored job failed though the bucket kept its version](restored-replaced-output-fails.md)
- [A chain of NOT INs of three columns was refused as too large](row-in-chain-too-large.md)
- [Two drops of one schema both succeeded](schema-dropped-twice.md) (open)
- [A script's forecast was last time's clock](script-forecast-follows-the-clock.md)
- [A script's page showed little of what its jobs did](script-page-ignores-its-jobs.md)
- [A script's status misstated its effects](script-status-misstates-effects.md)
- [Workers with more slots than cores redid work with no fault](shared-core-taken-for-late.md)
- [A worker with a slow disk exited long after its grace](sigterm-outlasts-grace.md)
- [A job's and the pool's slot time fell](slot-time-falls.md)
- [A wait for slots was shown as running](slot-wait-shown-as-running.md)
- [`cancel` said that it was too late, and the script then ended as cancelled](slow-cancel-called-too-late.md)
- [A slow link from the leader has healthy workers given up again and again](slow-link-from-leader.md)
- [An upload that the store opened as it answered SlowDown stayed open](slowdown-leaves-upload.md)
- [Four kinds of valid query were newly refused](small-new-refusals.md)
- [Snappy manifests were called damaged](snappy-manifests.md)
- [A session token that the store refused failed jobs](stale-session-token-fails-jobs.md)
- [An expiry or a drop left other engines' files of statistics](statistics-outlive-table.md)
- [The manual promised a way out of a stuck commit that a new leader does not give for 15 minutes](stuck-commit-uncancellable-after-failover.md)
- [A cancelled job's sweep aborted the next job's upload](sweep-aborts-next-job.md)
- [A table's job ended as `OUTCOME_UNKNOWN` in ways that the promise rules out](table-unknown-without-cause.md)
- [A dead coordinator's trial left uploads open](trial-uploads-stay-open.md)
- [`day` of a sum with `INTERVAL (trunc(x)) DAY` was refused](truncated-days-refused.md)
- [The UI raised false alarms](ui-false-alarms.md)
- [The browser tests' pool lost a port now and then](ui-pool-port-taken.md)
- [An uncorrelated subquery fails the job in a branch that no row reaches](unreached-subquery-fails.md)
- [A job that never ran can end as `OUTCOME_UNKNOWN`](unrun-job-is-unknown.md)
- [`up` took the nodes of a deleted folder for a new cluster's](up-adopts-deleted-pool.md)
- [Two local clusters were given one port](up-shares-a-port.md)
- [A job from 0.1.0 failed on a `\N` that it used to take for text](upgrade-fails-backslash-n.md)
- [A job of 0.1.0 on a TIME of nanoseconds failed after the upgrade](upgrade-fails-nanosecond-time.md)
- [A job from 0.1.0 failed on nanoseconds that it used to drop](upgrade-fails-nanoseconds.md)
- [A local `--overwrite` job from 0.1.0 failed as `OUTPUT_EXISTS`](upgrade-fails-overwrite.md)
- [After an upgrade, a job that wrote to a local table stalled for over a minute](upgrade-stalls-local-table.md)
- [An upgrade to fewer coordinators was taken for a restore](upgrade-with-new-list-is-unknown.md)
- [A worker's periodic report failed a test now and then](writing-report-fails-test.md)
- [Commands exited with 0 when their result was lost, and `wait` with 2 on a terminal](wrong-exit-codes.md)
