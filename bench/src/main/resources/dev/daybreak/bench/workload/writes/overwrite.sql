-- Replaces a summary of each hub's days.
-- Before:
CREATE TABLE {target} USING iceberg AS
SELECT hub_id, scan_date, status, count(*) AS scans, CAST(sum(charge) AS DECIMAL(18, 2)) AS charges
FROM {scans} WHERE charge >= {min_charge} AND scan_id < 1000 GROUP BY hub_id, scan_date, status;
-- Script:
INSERT OVERWRITE {target}
SELECT hub_id, scan_date, status, count(*) AS scans, CAST(sum(charge) AS DECIMAL(18, 2)) AS charges
FROM {scans} WHERE charge >= {min_charge} GROUP BY hub_id, scan_date, status;
-- Answer:
SELECT hub_id, scan_date, status, count(*) AS scans, CAST(sum(charge) AS DECIMAL(18, 2)) AS charges
FROM {scans} WHERE charge >= {min_charge} GROUP BY hub_id, scan_date, status
