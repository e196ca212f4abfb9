-- Reweighs the scans of a few hubs.
-- Before:
CREATE TABLE {target} USING iceberg {properties} AS
SELECT * FROM {scans} WHERE charge >= {min_charge};
-- Script:
UPDATE {target} SET weight_g = coalesce(weight_g, 0) + 5 WHERE hub_id % 100 = {number};
-- Answer:
SELECT * REPLACE (CASE WHEN hub_id % 100 = {number} THEN coalesce(weight_g, 0) + 5 ELSE weight_g END AS weight_g)
FROM {scans} WHERE charge >= {min_charge}
