-- t has {rows} rows, and u a tenth as many. The key k is skewed, and n and note have nulls.
CREATE MACRO r(i, salt, n) AS (hash(i * 64 + salt + ({seed}::BIGINT << 44)) % n::UBIGINT)::BIGINT;
CREATE VIEW made_t AS SELECT i AS id,
  r(i, 1, 1 + r(i, 2, {rows} // 10)) * 7919 AS k,
  r(i, 3, 1000000)::INTEGER AS a,
  r(i, 4, 1000000000) AS b,
  CASE WHEN r(i, 5, 5) > 0 THEN r(i, 6, 1000)::INTEGER END AS n,
  (r(i, 7, 10000000) * 0.01)::DECIMAL(12, 2) AS d,
  (r(i, 8, 1000000000000)::DECIMAL(38, 0) * 1000000007.01)::DECIMAL(30, 2) AS w,
  (1 + r(i, 9, 1000000000)) / 1e6 AS x,
  'LF' || r(i, 10, 1000000000000) || '-' || substr(md5(i::VARCHAR), 1, 4 + r(i, 11, 8)) AS s,
  CASE WHEN r(i, 12, 10) > 0 THEN 'the quick ' || md5(i::VARCHAR) || ' jumps over ' || r(i, 13, 100000) END AS note,
  ['AIR', 'RAIL', 'ROAD', 'SHIP', 'MAIL'][1 + r(i, 14, 5)] AS tag,
  DATE '2000-01-01' + r(i, 15, 9000)::INTEGER AS dt,
  make_timestamp(1500000000000000 + r(i, 16, 200000000000000)) AS ts,
  (r(i, 17, 1000000000) * 0.001)::VARCHAR AS number_text,
  make_timestamp(1500000000000000 + r(i, 18, 200000000) * 1000000)::VARCHAR AS time_text
FROM range({rows}) g(i);
CREATE VIEW made_u AS SELECT i * 2 * 7919 AS k, r(i, 20, 1000000)::INTEGER AS a, 'name ' || i AS name
FROM range({rows} // 10) g(i);
-- The rows of each file format.
CREATE VIEW made_f AS SELECT id, k, n, x, s, tag, dt FROM made_t;
