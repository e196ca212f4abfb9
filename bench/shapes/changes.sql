-- Each block has a name, any sums that check it in place of the usual ones, a statement that makes the table, and those that are timed.

-- merge
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
MERGE INTO t USING feed s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *;

-- forget
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
DELETE FROM t WHERE customer IN (SELECT customer FROM feed WHERE id % 800 = 0);

-- delete_1pct
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
DELETE FROM t WHERE product < 500;

-- delete_day
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
DELETE FROM t WHERE day < DATE '2026-01-09';

-- delete_third
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
DELETE FROM t WHERE units < 4;

-- delete_dups
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders UNION ALL SELECT * FROM feed;
DELETE FROM t WHERE (id, amount) IN (SELECT id, min(amount) FROM t GROUP BY id HAVING count(*) > 1);

-- update_1pct
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
UPDATE t SET amount = amount + 1 WHERE product < 500;

-- update_point
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
UPDATE t SET amount = 1 WHERE id = 777777;

-- update_all
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
UPDATE t SET amount = amount + 1;

-- scd2
CREATE TABLE t {properties} AS SELECT *, true AS cur, CAST(NULL AS DATE) AS until FROM orders;
MERGE INTO t USING (SELECT id AS k, f.* FROM feed f UNION ALL SELECT CAST(NULL AS BIGINT), f.* FROM feed f JOIN t ON t.id = f.id AND t.cur AND t.status <> f.status) s ON t.id = s.k AND t.cur WHEN MATCHED AND t.status <> s.status THEN UPDATE SET cur = false, until = s.day WHEN NOT MATCHED THEN INSERT (id,customer,product,status,country,units,amount,email,token,note,day,cur,until) VALUES (s.id,s.customer,s.product,s.status,s.country,s.units,s.amount,s.email,s.token,s.note,s.day,true,NULL);

-- merge_text_key
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
MERGE INTO t USING feed s ON t.token = s.token WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *;

-- merge_cdc
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
MERGE INTO t USING (SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY amount) n FROM feed) WHERE n = 1) s ON t.id = s.id WHEN MATCHED AND s.units = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET status = s.status, amount = s.amount WHEN NOT MATCHED AND s.units > 1 THEN INSERT *;

-- merge_insert_only
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
MERGE INTO t USING feed s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *;

-- merge_sync
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
MERGE INTO t USING (SELECT id, customer, product, status, country, units, CAST(amount + IF(product < 400, 1, 0) AS DECIMAL(12,2)) AS amount, email, token, note, day FROM orders WHERE product < 49900) s ON t.id = s.id WHEN MATCHED AND t.amount <> s.amount THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT * WHEN NOT MATCHED BY SOURCE THEN DELETE;

-- merge_half
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
MERGE INTO t USING (SELECT * FROM orders WHERE id % 2 = 0) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *;

-- wide_update: sum(id), sum(version)
CREATE TABLE t {properties} AS SELECT * FROM wide;
UPDATE t SET c2 = c2 + 1, version = 0 WHERE c0 < 10;

-- wide_merge: sum(id), sum(c5)
CREATE TABLE t {properties} AS SELECT * FROM wide;
MERGE INTO t USING (SELECT * FROM wide WHERE c0 < 10) s ON t.version = s.version WHEN MATCHED THEN UPDATE SET c5 = -1 WHEN NOT MATCHED THEN INSERT *;

-- many_delete
CREATE TABLE t PARTITIONED BY (shop) {properties} AS SELECT *, CAST(customer % 1500 AS INT) AS shop FROM orders WHERE id < 3000000;
DELETE FROM t WHERE product < 500;

-- many_merge
CREATE TABLE t PARTITIONED BY (shop) {properties} AS SELECT *, CAST(customer % 1500 AS INT) AS shop FROM orders WHERE id < 3000000;
MERGE INTO t USING (SELECT *, CAST(customer % 1500 AS INT) AS shop FROM feed WHERE id < 3000000) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *;

-- many_overwrite_one
CREATE TABLE t PARTITIONED BY (shop) {properties} AS SELECT *, CAST(customer % 1500 AS INT) AS shop FROM orders WHERE id < 3000000;
SET spark.sql.sources.partitionOverwriteMode = dynamic;
INSERT OVERWRITE t SELECT * FROM t WHERE shop = 7;

-- overwrite_days
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
SET spark.sql.sources.partitionOverwriteMode = dynamic;
INSERT OVERWRITE t SELECT id, customer, product, upper(status) AS status, country, units, amount + 1 AS amount, email, token, note, day FROM orders WHERE day < DATE '2026-01-05';

-- delete_insert
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
DELETE FROM t WHERE day = DATE '2026-01-03';
INSERT INTO t SELECT * FROM orders WHERE day = DATE '2026-01-03';

-- bucket_merge
CREATE TABLE t PARTITIONED BY (bucket(32, id)) {properties} AS SELECT * FROM orders;
MERGE INTO t USING feed s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *;

-- update_day
CREATE TABLE t PARTITIONED BY (day) {properties} AS SELECT * FROM orders;
UPDATE t SET status = upper(status), amount = 0 WHERE day < DATE '2026-01-03';
