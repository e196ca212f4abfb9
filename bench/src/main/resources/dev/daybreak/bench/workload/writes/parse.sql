-- Cleans a feed of JSON into columns.
-- Before:
CREATE TABLE {target}_feed USING iceberg AS
SELECT scan_id,
       concat('{"shipment":', shipment_id, ',"place":{"hub":"HUB-', hub_id, '"},"status":" ', status, ' ","day":"', scan_date, '"}') AS event
FROM {scans} WHERE charge >= {min_charge};
-- Script:
CREATE TABLE {target} USING iceberg AS
SELECT scan_id,
       CAST(get_json_object(event, '$.shipment') AS BIGINT) AS shipment_id,
       CAST(regexp_extract(get_json_object(event, '$.place.hub'), 'HUB-([0-9]+)', 1) AS INT) AS hub_id,
       lower(trim(get_json_object(event, '$.status'))) AS status,
       to_date(get_json_object(event, '$.day')) AS scan_date
FROM {target}_feed;
-- Answer:
SELECT scan_id, shipment_id, hub_id, lower(status) AS status, scan_date
FROM {scans} WHERE charge >= {min_charge}
