-- Corrects a scattered 1% of the scans, and adds those that were missing.
-- Before:
CREATE TABLE {target} USING iceberg {properties} AS
SELECT * FROM {scans} WHERE charge >= {min_charge};
-- Script:
MERGE INTO {target} t
USING (SELECT * FROM {scans} WHERE scan_id % 100 = {number}) s
ON t.scan_id = s.scan_id AND t.hub_id = s.hub_id
WHEN MATCHED THEN UPDATE SET status = 'CORRECTED'
WHEN NOT MATCHED THEN INSERT *;
-- Answer:
SELECT * REPLACE (CASE WHEN scan_id % 100 = {number} AND charge >= {min_charge} THEN 'CORRECTED' ELSE status END AS status)
FROM {scans} WHERE charge >= {min_charge} OR scan_id % 100 = {number}
