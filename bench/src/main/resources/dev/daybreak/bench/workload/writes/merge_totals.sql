-- Adds the scans of the last quarter of each day to running totals.
-- Before:
CREATE TABLE {target} USING iceberg {properties} AS
SELECT shipment_id, max(scan_time) AS last_scan, count(*) AS scans FROM {scans} WHERE charge >= {min_charge} AND scan_time % 86400 < 64800 GROUP BY shipment_id;
-- Script:
MERGE INTO {target} t
USING (SELECT shipment_id, max(scan_time) AS last_scan, count(*) AS scans FROM {scans} WHERE charge >= {min_charge} AND scan_time % 86400 >= 64800 GROUP BY shipment_id) s
ON t.shipment_id = s.shipment_id
WHEN MATCHED THEN UPDATE SET last_scan = greatest(t.last_scan, s.last_scan), scans = t.scans + s.scans
WHEN NOT MATCHED THEN INSERT *;
-- Answer:
SELECT shipment_id, max(scan_time) AS last_scan, count(*) AS scans FROM {scans} WHERE charge >= {min_charge} GROUP BY shipment_id
