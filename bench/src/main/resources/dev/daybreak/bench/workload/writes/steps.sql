-- Keeps each shipment's last scan at each hub, and then cleans those in two more statements.
-- Before:
-- Script:
CREATE TABLE {target} USING iceberg {properties} AS
SELECT shipment_id, hub_id, scan_time, status
FROM (SELECT *, row_number() OVER (PARTITION BY shipment_id, hub_id ORDER BY scan_time DESC, scan_id) AS place
      FROM {scans} WHERE charge >= {min_charge})
WHERE place = 1;
DELETE FROM {target} WHERE status = 'EXCEPTION';
UPDATE {target} SET status = 'DONE' WHERE status = 'DELIVERED';
-- Answer:
SELECT shipment_id, hub_id, scan_time, replace(status, 'DELIVERED', 'DONE') AS status
FROM (SELECT *, row_number() OVER (PARTITION BY shipment_id, hub_id ORDER BY scan_time DESC, scan_id) AS place
      FROM {scans} WHERE charge >= {min_charge})
WHERE place = 1 AND status <> 'EXCEPTION'
