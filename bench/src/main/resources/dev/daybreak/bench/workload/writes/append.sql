-- Adds scans to a table that has others.
-- Before:
CREATE TABLE {target} USING iceberg AS
SELECT * FROM {scans} WHERE charge >= {min_charge} AND scan_id % 4 = 0;
-- Script:
INSERT INTO {target}
SELECT * FROM {scans} WHERE charge >= {min_charge} AND scan_id % 4 > 0;
-- Answer:
SELECT * FROM {scans} WHERE charge >= {min_charge}
