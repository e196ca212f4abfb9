-- Makes a table of the scans with their shipments and customers.
-- Before:
-- Script:
CREATE TABLE {target} USING iceberg AS
SELECT s.scan_id, s.shipment_id, s.scan_date, s.charge, p.tracking_no, p.service, c.customer_name, c.country
FROM {scans} s
JOIN shipments p ON p.shipment_id = s.shipment_id
JOIN customers c ON c.customer_id = p.customer_id
WHERE s.charge >= {min_charge};
-- Answer:
SELECT s.scan_id, s.shipment_id, s.scan_date, s.charge, p.tracking_no, p.service, c.customer_name, c.country
FROM {scans} s
JOIN shipments p ON p.shipment_id = s.shipment_id
JOIN customers c ON c.customer_id = p.customer_id
WHERE s.charge >= {min_charge}
