-- The inputs of the scripts in nightly/, for DuckDB. {seed} and {dir} are filled in.
SET TimeZone = 'UTC';
CREATE MACRO seed() AS '{seed}:';
CREATE MACRO hubs_rows() AS 1::BIGINT;
CREATE MACRO fx_rates_rows() AS 140::BIGINT;
CREATE MACRO rate_cards_rows() AS 4::BIGINT;
CREATE MACRO products_rows() AS 200::BIGINT;
CREATE MACRO customers_rows() AS 1000::BIGINT;
CREATE MACRO customer_changes_rows() AS 600::BIGINT;
CREATE MACRO orders_rows() AS 6000::BIGINT;
CREATE MACRO events_rows() AS 18000::BIGINT;
CREATE MACRO shipments_rows() AS 3000::BIGINT;
CREATE MACRO scans_rows() AS 12000::BIGINT;
CREATE MACRO invoice_feed_rows() AS 1000::BIGINT;
CREATE MACRO reviews_rows() AS 600::BIGINT;

CREATE MACRO below(i, salt, n) AS (hash(xor(hash(i::BIGINT), hash(seed() || salt))) % n::UBIGINT)::BIGINT;
CREATE MACRO unit(i, salt) AS below(i, salt, 1000000007) / 1000000007;
CREATE MACRO skewed(i, salt, n) AS 1 + floor(n * unit(i, salt) ** 3)::BIGINT;
CREATE MACRO chance(i, salt, pct) AS below(i, salt || '?', 100) < pct;
CREATE MACRO or_null(i, salt, pct, v) AS CASE WHEN NOT chance(i, salt || '0', pct) THEN v END;
CREATE MACRO pick(i, salt, xs) AS xs[1 + below(i, salt, len(xs))];
CREATE MACRO favour(i, salt, xs) AS xs[1 + floor(len(xs) * unit(i, salt) ** 2)::BIGINT];
CREATE MACRO cents(i, salt, low, high) AS (low + below(i, salt, high - low))::DECIMAL(12, 0) * 0.01;
CREATE MACRO instant(s) AS to_timestamp(1764547200 + s);  -- Seconds from 2025-12-01.
CREATE MACRO placed(o) AS (o - 1) * (126 * 86400 - 600) // orders_rows() + below(o, 'placed', 600);
CREATE MACRO order_of(s) AS least(orders_rows(), 2 * s - 1 + below(s, 'order', 4));
CREATE MACRO shipped(s) AS placed(order_of(s)) + 1800 + below(s, 'shipped', 150000);
CREATE MACRO carrier_of(s) AS favour(s, 'carrier', ['nordfrakt', 'bluegull', 'kestrel', 'tramline', 'yakpost']);
CREATE MACRO tracking(s) AS printf('%s%09d-%d', upper(carrier_of(s)[:2]), s, s % 7);
CREATE MACRO a_hub(i, salt) AS
  favour(i, salt, ['OSL', 'AMS', 'FRA', 'LHR', 'JFK', 'ORD', 'MAD', 'DEL', 'SYD', 'NRT', 'GRU']);
CREATE MACRO a_country(i, salt) AS favour(i, salt, ['NO', 'DE', 'NL', 'GB', 'US', 'ES', 'IN', 'AU', 'JP', 'BR']);
CREATE MACRO a_city(i, salt) AS favour(i, salt,
  ['Oslo', 'Köln', 'Den Haag', 'Leeds', 'Tromsø', 'St. Paul', 'A Coruña', 'Pune', 'Perth', '京都', 'São Paulo']);
CREATE MACRO a_tier(i, salt) AS favour(i, salt, ['basic', 'silver', 'gold', 'trade']);
CREATE MACRO a_word(i, salt) AS favour(i, salt, ['good', 'box', 'late', 'Great', 'broken', 'fits', 'cheap',
  'sturdy', 'NOT', 'refund', 'très', 'größe', 'won''t', '10/10', 'fast!', 'okay,', '👍', 'again...', '#deal']);
CREATE MACRO a_domain(i, salt) AS
  favour(i, salt, ['post.example', 'Inbox.Example', 'mail.firm.test', 'uni.campus.test']);

COPY (WITH ids(i) AS (FROM range(1, hubs_rows() + 1))
SELECT hub, country, region, tz, opened::DATE AS opened, parent_hub,
  {'lat': lat::DOUBLE, 'lon': lon::DOUBLE} AS geo, services
FROM (VALUES
  ('AMS', 'NL', 'europe', 'Europe/Amsterdam', '2009-01-31', NULL, 52.31, 4.76, ['air', 'road', 'sea', 'cold']),
  ('OSL', 'NO', 'europe', 'Europe/Oslo', '2012-02-29', 'AMS', 60.19, 11.10, ['road', 'cold']),
  ('FRA', 'DE', 'europe', 'Europe/Berlin', '2010-06-15', 'AMS', 50.04, 8.56, ['air', 'road', 'rail']),
  ('LHR', 'GB', 'europe', 'Europe/London', '2014-10-01', 'AMS', 51.47, -0.45, ['air']),
  ('MAD', 'ES', 'europe', 'Europe/Madrid', '2019-12-30', 'FRA', 40.47, -3.56, []),
  ('JFK', 'US', 'americas', 'America/New_York', '2015-03-08', 'LHR', 40.64, -73.78, ['air', 'sea']),
  ('ORD', 'US', 'americas', 'America/Chicago', '2017-07-04', 'JFK', 41.97, -87.91, ['rail', 'road']),
  ('GRU', 'BR', 'americas', 'America/Sao_Paulo', '2023-05-31', 'ORD', -23.43, -46.47, NULL),
  ('DEL', 'IN', 'asia', 'Asia/Kolkata', '2020-11-14', 'FRA', 28.56, 77.10, ['air', 'rail']),
  ('NRT', 'JP', 'asia', 'Asia/Tokyo', '2021-01-03', 'DEL', 35.77, 140.39, ['air', 'cold']),
  ('SYD', 'AU', NULL, 'Australia/Sydney', '2022-08-31', 'NRT', -33.94, 151.18, ['sea', 'air']),
  ('KTM', 'NP', 'asia', 'Asia/Kathmandu', '2026-03-01', 'DEL', 27.70, 85.36, ['road'])
) t(hub, country, region, tz, opened, parent_hub, lat, lon, services)
) TO '{dir}/hubs.parquet';

COPY (WITH ids(i) AS (FROM range(1, fx_rates_rows() + 1))
SELECT DATE '2025-11-23' + i::INT AS rate_day, currency,
  (usual * (0.97 + 0.06 * unit(i, currency)))::DECIMAL(12, 6) AS per_eur
FROM ids, (VALUES ('NOK', 11.6), ('USD', 1.09), ('GBP', 0.85), ('JPY', 163.0)) t(currency, usual)
WHERE isodow(rate_day) < 6 ORDER BY ALL
) TO '{dir}/fx_rates.parquet';

COPY (WITH ids(i) AS (FROM range(1, rate_cards_rows() + 1))
SELECT carrier, service, [0, 2, 10, 25][i]::DECIMAL(7, 2) AS from_kg, [2, 10, 25, NULL][i]::DECIMAL(7, 2) AS to_kg,
  cents(i, carrier || service, 300, 1900)::DECIMAL(8, 2) AS base_fee,
  (0.2 + unit(i, service || carrier))::DECIMAL(8, 4) AS per_kg
FROM ids, unnest(['nordfrakt', 'bluegull', 'kestrel', 'tramline']) c(carrier),
  unnest(['standard', 'express', 'pallet']) s(service) ORDER BY ALL
) TO '{dir}/rate_cards.parquet';

COPY (WITH ids(i) AS (FROM range(1, products_rows() + 1))
SELECT i::INT AS product_id,
  printf('%s-%06d-%s', pick(i, 'line', ['HM', 'OUT', 'EL']), i, pick(i, 'size', ['S', 'M', 'XL', '00'])) AS sku,
  concat_ws(' ', pick(i, 't1', ['Compact', 'heavy-duty', 'ÉCO', ' Classic', 'mini']),
    pick(i, 't2', ['kettle', 'Tent', 'lamp', 'CABLE', 'crate', 'boot']),
    pick(i, 't3', ['1.5 l', '250ml', '12 kg', '(2-pack)', '(10-pack)', '3m', NULL])) AS title,
  or_null(i, 'brand', 6, 'brand' || skewed(i, 'brand', 60)) AS brand,
  favour(i, 'path', ['home/kitchen/pots', 'home/light', 'outdoor/camp/tents', 'outdoor/shoes', 'tech/cables/usb',
    'tech/audio', 'home/kitchen/knives', 'clearance']) AS category_path,
  cents(i, 'price', 99, 40000)::DECIMAL(10, 2) AS list_price,
  or_null(i, 'kg', 4, (1 + below(i, 'kg', 3000)) / 100)::FLOAT AS weight_kg,
  or_null(i, 'tags', 5, [pick(i * 8 + k, 'tag', ['new', 'sale', 'Sale', 'eco', 'bulky', 'fragile', ' gift', '', NULL])
    FOR k IN range(below(i, 'tags', 6))]) AS tags,
  or_null(i, 'specs', 5, map_from_entries([e FOR e IN [
    {'k': 'colour', 'v': pick(i, 'colour', ['red', 'Blue', 'black', NULL])},
    {'k': 'volts', 'v': pick(i, 'volts', ['230', '110', '12', 'n/a'])},
    {'k': 'made_in', 'v': a_country(i, 'made')},
    {'k': '_batch', 'v': below(i, 'batch', 900)::VARCHAR}] IF chance(i, e.k, 60)])) AS specs,
  or_null(i, 'dims', 8, {'l': 1 + below(i, 'l', 120)::INT, 'w': 1 + below(i, 'w', 60)::INT,
    'h': or_null(i, 'h', 5, 1 + below(i, 'h', 50)::INT)}) AS dims,
  chance(i, 'active', 88) AS active
FROM ids
) TO '{dir}/products.parquet';

COPY (WITH ids(i) AS (FROM range(1, customers_rows() + 1))
SELECT i AS customer_id,
  pick(i, 'n1', ['Åse', 'bram', 'CHIARA', 'Dev', 'Émile', 'anne-marie', 'Jon', 'John', ' Yuki'])
    || pick(i, 'gap', [' ', ' ', '  ', ' K. '])
    || pick(i, 'n2', ['Berg', 'Burg', 'o''neill', 'de Wit', 'Müller', 'Muller', 'RAO ', 'Núñez']) AS full_name,
  or_null(i, 'email', 4, pick(i, 'e1', ['user', 'User', 'u.ser']) || below(i, 'e2', customers_rows() // 2)
    || favour(i, 'e3', ['@', '@', '@', '+shop@', ' at ']) || a_domain(i, 'e4')) AS email,
  or_null(i, 'phone', 15, printf(pick(i, 'p0', ['+47 %03d %05d', '(%03d) %05d', '0047-%03d-%05d', '%03d%05d x12']),
    below(i, 'p1', 1000), below(i, 'p2', 100000))) AS phone,
  or_null(i, 'country', 2, a_country(i, 'country')) AS country,
  or_null(i, 'tier', 5, a_tier(i, 'tier')) AS tier,
  or_null(i, 'born', 10, DATE '1948-01-01' + below(i, 'born', 21000)::INT) AS born,
  instant(-below(i, 'joined', 900 * 86400)) AS signed_up,
  or_null(i, 'address', 6, {'city': a_city(i, 'city'),
    'postcode': or_null(i, 'post', 5, printf('%05d', below(i, 'post', customers_rows() // 8))),
    'geo': or_null(i, 'geo', 20, {'lat': 110 * unit(i, 'lat') - 40, 'lon': 240 * unit(i, 'lon') - 90})}) AS address,
  or_null(i, 'likes', 10, [pick(i * 8 + k, 'like', ['home', 'outdoor', 'tech', 'toys', 'garden'])
    FOR k IN range(below(i, 'likes', 4))]) AS interests,
  map_from_entries([{'k': k, 'v': or_null(i, k, 8, chance(i, k || 'yes', 55))}
    FOR k IN ['mail', 'sms', 'ads'] IF chance(i, k, 70)]) AS consents
FROM ids
) TO '{dir}/customers.parquet';

COPY (WITH ids(i) AS (FROM range(1, customer_changes_rows() + 1))
SELECT i AS seq, skewed(i, 'changed', customers_rows() * 1.3) AS customer_id,
  favour(i, 'op', ['U', 'U', 'I', 'D']) AS op,
  instant(116 * 86400 + 60 * ((i - 1) * 4320 // customer_changes_rows())) AS changed_at,
  or_null(i, 'new email', 35, 'moved' || i || '@' || a_domain(i, 'new domain')) AS email,
  or_null(i, 'new tier', 15, a_tier(i, 'new tier')) AS tier,
  a_country(i, 'new country') AS country, or_null(i, 'new city', 50, a_city(i, 'new city')) AS city
FROM ids
) TO '{dir}/customer_changes.parquet';

COPY (WITH ids(i) AS (FROM range(1, orders_rows() + 1))
SELECT i AS order_id, or_null(i, 'buyer', 4, skewed(i, 'buyer', customers_rows())) AS customer_id,
  instant(placed(i)) AS placed_at, placed_at::DATE AS order_day,
  favour(i, 'status', ['delivered', 'delivered', 'shipped', 'open', 'cancelled', 'returned']) AS status,
  or_null(i, 'channel', 3, favour(i, 'channel', ['web', 'app', 'market', 'phone'])) AS channel,
  favour(i, 'currency', ['EUR', 'NOK', 'USD', 'GBP', 'JPY']) AS currency, a_hub(i, 'order hub') AS hub,
  or_null(i, 'items', 1, [{'line': k::INT + 1, 'product_id': skewed(i * 8 + k, 'item', products_rows())::INT,
    'qty': skewed(i * 8 + k, 'qty', 9)::INT, 'unit_price': cents(i * 8 + k, 'each', 99, 30000)::DECIMAL(10, 2),
    'discount': favour(i * 8 + k, 'off', [NULL, 0, 0.05, 0.125, 0.333])::DECIMAL(4, 3)}
    FOR k IN range(if(chance(i, 'empty', 2), 0, skewed(i, 'lines', 6)))]) AS items,
  coalesce(list_sum([x.qty * x.unit_price FOR x IN items]), 0)::DECIMAL(12, 2) AS total,
  favour(i, 'fee', [0, 4.95, 7.50, 12.25, NULL])::DECIMAL(7, 2) AS shipping_fee,
  or_null(i, 'coupon', 70,
    pick(i, 'coupon', ['SAVE10', 'save15 ', 'FREE_SHIP', 'FREEXSHIP', 'VIP-25%', ''])) AS coupon,
  {'country': a_country(i, 'to'), 'city': or_null(i, 'to city', 3, a_city(i, 'to city'))} AS ship_to,
  or_null(i, 'payment', 2, if(chance(i, 'garbled', 2), 'gateway timeout', printf(
    '{"method":"%s","amount":%s,"risk":{"score":%d,"rules":%s},"attempts":[%s{"code":"00","ms":%d}]%s}',
    favour(i, 'method', ['card', 'wallet', 'invoice']), total::VARCHAR, below(i, 'risk', 100),
    favour(i, 'rules', ['[]', '["geo"]', '["velocity", "geo"]', 'null']),
    favour(i, 'tries', ['', '', '{"code":"51","ms":840},', '{"code":"05"},{"code":"91","ms":3000},']),
    below(i, 'ms', 900), pick(i, 'extra', ['', ',"saved":true', ',"saved":false,"bank":"Sj\u00f8 Bank"'])))) AS payment
FROM ids
) TO '{dir}/orders.parquet';

COPY (WITH ids(i) AS (FROM range(1, events_rows() + 1))
SELECT i AS event_id,
  instant(112 * 86400 + (i - 1) * (14 * 86400 - 5400) // events_rows())
    + to_milliseconds(below(i, 'ts', 5400000)) AS ts,
  year(ts)::INT AS year, month(ts)::INT AS month, day(ts)::INT AS day, hour(ts)::INT AS hour,
  printf('d%08x', device) AS device_id,
  or_null(i // 8, 'known', 40, 1 + below(device, 'owner', customers_rows())) AS customer_id,
  favour(i, 'kind', ['view', 'view', 'search', 'cart', 'checkout', 'purchase']) AS kind,
  'https://' || favour(i // 8, 'host', ['www.shop.example', 'm.shop.example', 'no.shop.example:8443'])
    || CASE kind WHEN 'search' THEN '/find?q=' || pick(i, 'q', ['tent', 'red+lamp', 'caf%C3%A9', '50%25', '9%', ''])
       WHEN 'view' THEN '/p/' || skewed(i, 'page', products_rows()) || '?v=1' ELSE '/' || kind || '/?v=2' END
    || favour(i, 'utm', ['', '&src=mail', '&src=ads&camp=spring', '#top']) AS url,
  favour(i, 'referrer', [NULL, '-', 'https://www.shop.example/', 'https://www.seek.test/s?q=shop',
    'http://Blog.Friends.test/a/b', 'not a url']) AS referrer,
  favour(device, 'agent', ['Wander/12.4 (Phone; Droid 15) Mobile', 'Lantern/131.0.2 (Desk; Win 11)',
    'ShopApp/7.10.1 (Phone; Fruit 18_2)', 'ShopApp/7.9.12 (Tablet; Droid 14)', 'PriceBot/2.1', 'link-SPIDER', ''])
    AS user_agent,
  printf('10.%d.%d.%d', below(device, 'ip1', 8), below(device, 'ip2', 256), below(device, 'ip3', 256)) AS ip,
  favour(i, 'http', ['200', '200', '200', '200', '304', '404', '503', '-']) AS http_status,
  or_null(i, 'bytes', 2, skewed(i, 'bytes', 4000000)) AS bytes_sent,
  or_null(i, 'latency', 3, 5 + 2000 * unit(i, 'latency') ** 4) AS latency_ms,
  or_null(i, 'props', 5, map_from_entries([e FOR e IN [
    {'k': 'lang', 'v': favour(device, 'lang', ['en', 'nb', 'de', 'pt-BR'])},
    {'k': 'exp_banner', 'v': pick(device, 'banner', ['a', 'b'])},
    {'k': 'exp_basket', 'v': pick(device, 'basket', ['old', 'new', NULL])},
    {'k': 'depth', 'v': below(i, 'depth', 12)::VARCHAR}] IF chance(i, e.k, 55)])) AS props,
  CASE WHEN kind = 'search'
    THEN [skewed(i * 8 + k, 'hit', products_rows())::INT FOR k IN range(below(i, 'hits', 7))] END AS shown,
  CASE WHEN kind NOT IN ('view', 'search') THEN printf(favour(i, 'shape', [
    '{"product":%d,"qty":%d,"ui":{"slot":"top","dark":true}}', '{"product": %d, "qty": %d, "ui": {"slot": "side"}}',
    '{"product":%d,"qty":"%d","ui":null}', '{"Product":%d,"qty":%d.50}', '<%d:%d>']),
    skewed(i, 'added', products_rows()), skewed(i, 'added qty', 5)) END AS payload
FROM (SELECT i, skewed(i // 8, 'device', events_rows() // 20) AS device FROM ids)
) TO '{dir}/events.parquet';

COPY (WITH ids(i) AS (FROM range(1, shipments_rows() + 1))
SELECT i AS shipment_id, order_of(i) AS order_id, tracking(i) AS tracking_no, carrier_of(i) AS carrier,
  favour(i, 'service', ['standard', 'express', 'pallet']) AS service,
  a_hub(i, 'origin') AS origin, a_hub(i, 'destination') AS destination, instant(shipped(i)) AS shipped_at,
  shipped_at::DATE + 2 + below(i, 'promise', 4)::INT AS promised,
  or_null(i, 'arrived', 12, instant(shipped(i) + 30000 + skewed(i, 'transit', 900000))) AS delivered_at,
  or_null(i, 'weight', 2, skewed(i, 'weight', 60000) / 1000) AS weight_kg,
  if(chance(i, 'unrouted', 4), [],
    [origin] || [a_hub(i * 8 + k, 'via') FOR k IN range(below(i, 'vias', 4))] || [destination]) AS route,
  [{'parcel_no': k::INT + 1, 'grams': or_null(i * 8 + k, 'grams', 3, 49 + skewed(i * 8 + k, 'grams', 30000)::INT),
    'dims': {'l': 10 + below(i * 8 + k, 'pl', 140)::INT, 'w': 10 + below(i * 8 + k, 'pw', 60)::INT,
      'h': 1 + below(i * 8 + k, 'ph', 50)::INT},
    'marks': [m FOR m IN ['fragile', 'battery', 'cold'] IF chance(i * 8 + k, m, 15)]}
    FOR k IN range(favour(i, 'parcels', [1, 2, 3, 4, 0]))] AS parcels,
  or_null(i, 'surcharges', 5, map_from_entries([{'k': k, 'v': cents(i, k, 50, 2500)::DECIMAL(8, 2)}
    FOR k IN ['fuel', 'remote', 'oversize', 'customs'] IF chance(i, k, 35)])) AS surcharges,
  or_null(i, 'declared', 75, printf('<decl terms="%s"><from>%s</from><good hs="%04d"><eur>%d</eur></good>%s</decl>',
    pick(i, 'terms', ['DAP', 'DDP']), a_country(i, 'from'), 100 * skewed(i, 'hs', 97), below(i, 'eur', 400),
    pick(i, 'more', ['', '<good hs="8507"><eur>35</eur></good><note>cells &amp; cables</note>']))) AS customs_xml
FROM ids
) TO '{dir}/shipments.parquet';

COPY (WITH ids(i) AS (FROM range(1, scans_rows() + 1))
SELECT i AS scan_id, or_null(i, 'unread', 1, if(chance(i, 'test label', 3), 1, s)) AS shipment_id,
  a_hub(i // 2, 'scan hub') AS hub,
  instant(shipped(s) + (i - 1) % 4 * 20000 + below(i, 'scanned', 26000)) AS scanned_at,
  scanned_at::TIMESTAMP + to_seconds(below(i, 'drift', 400) - 200) AS device_clock,
  if(chance(i, 'trouble', 7), pick(i, 'code', ['DMG', 'HLD', 'MIS']), ['PU', 'ARR', 'DEP', 'DLV'][1 + (i - 1) % 4])
    AS code,
  skewed(i, 'belt', 12)::SMALLINT AS belt, below(i, 'flags', 256)::INT AS flags,
  or_null(i, 'celsius', 30, (below(i, 'celsius', 400) - 100) / 10)::FLOAT AS celsius,
  or_null(i, 'note', 50, 'op=' || skewed(i, 'operator', 40)
    || favour(i, 'note', ['', ';gate=N2', ';gate=S1;retry=2', ';manual', ';gate='])) AS note
FROM (SELECT i, 1 + (i - 1) // 4 AS s FROM ids)
) TO '{dir}/scans.parquet';

COPY (WITH ids(i) AS (FROM range(1, invoice_feed_rows() + 1))
SELECT i AS line_no, pick(i, 'spelling', [carrier_of(s), upper(carrier_of(s)), carrier_of(s) || ' ']) AS carrier,
  printf(favour(i, 'ref', ['%d', '%010d', ' %d ']), s) AS shipment_ref,
  if(chance(i, 'no date', 4), pick(i, 'bad date', ['', 'pending', NULL]),
    favour(i, 'style', [strftime(billed, '%Y-%m-%d'), strftime(billed, '%d.%m.%Y'),
      strftime(billed, '%b %-d, %Y'), strftime(billed, '%Y%m%d')])) AS invoice_date,
  strftime(billed, '%Y-%m-%dT%H:%M:%S') || pick(i, 'offset', ['Z', '+01:00', '-05:00', '+05:30']) AS billed_at,
  if(chance(i, 'odd amount', 12), pick(i, 'odd', ['1,204.50', '12,5', 'EUR 40', '', '1e2', '-7.005', ' 8.5 ', NULL]),
    cents(i, 'amount', 300, 9000)::VARCHAR) AS amount,
  favour(i, 'pieces', ['1', '2', '03', '10', '0', '2.7', ' 4', 'two', '', '3000000000', NULL]) AS pieces,
  pick(i, 'paid', ['true', 'Y', 'no', '0', '1', 'F', 'maybe', NULL]) AS paid,
  or_null(i, 'memo', 20, pick(i, 'memo', ['re ' || tracking(s), tracking(s) || ' and ' || tracking(s + 1),
    'FUEL|ZONE 3||', 'credit $12.50 (was $20.00)', 'scan\in\' || i || '.pdf', 'A7,"dock, rear",15'])) AS memo
FROM (SELECT i, 1 + below(i, 'billed', shipments_rows() * 1.02) AS s,
  instant(shipped(s) + below(i, 'lag', 864000))::TIMESTAMP AS billed FROM ids)
) TO '{dir}/invoice_feed.parquet';

COPY (WITH ids(i) AS (FROM range(1, reviews_rows() + 1))
SELECT i AS review_id, skewed(i, 'reviewed', products_rows())::INT AS product_id,
  or_null(i, 'author', 10, 1 + below(i, 'author', customers_rows())) AS customer_id,
  DATE '2025-12-01' + below(i, 'written', 126)::INT AS written,
  or_null(i, 'stars', 3, favour(i, 'stars', [5, 4, 1, 3, 2]))::TINYINT AS stars,
  or_null(i, 'body', 5, coalesce(list_aggregate(
    [a_word(i * 16 + k, 'word') FOR k IN range(below(i, 'words', 15))], 'string_agg', ' '), '')) AS body,
  [pick(i * 8 + k, 'vote', [1, 1, -1]) FOR k IN range(below(i, 'votes', 7))] AS votes
FROM ids
) TO '{dir}/reviews.parquet';
