-- Loads the scans into a new table, by day.
-- Before:
-- Script:
CREATE TABLE {target} USING iceberg PARTITIONED BY (scan_date) AS
SELECT * FROM {scans} WHERE charge >= {min_charge};
-- Answer:
SELECT * FROM {scans} WHERE charge >= {min_charge}
