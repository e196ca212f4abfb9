-- Deletes some customers' scans.
-- Before:
CREATE TABLE {target} USING iceberg {properties} AS
SELECT * FROM {scans} WHERE charge >= {min_charge};
-- Script:
DELETE FROM {target} WHERE shipment_id IN (SELECT shipment_id FROM shipments WHERE customer_id % 100 = {number});
-- Answer:
SELECT * FROM {scans} WHERE charge >= {min_charge} AND shipment_id NOT IN (SELECT shipment_id FROM shipments WHERE customer_id % 100 = {number})
