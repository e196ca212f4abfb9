-- Half of the rows have one value of hot, which makes a partition of many pages. Every other column has nulls.
CREATE MACRO r(id, salt, n) AS (hash(id * 100 + salt) % n::UBIGINT)::BIGINT;
CREATE MACRO maybe(id, salt, x) AS CASE WHEN r(id, salt, 9) > 0 THEN x END;
CREATE TABLE t AS SELECT id,
  CASE WHEN r(id, 1, 2) = 0 THEN 7 ELSE nullif(r(id, 2, 1 + r(id, 3, 3000)), 0) * 1000000007 END AS hot,
  maybe(id, 4, r(id, 5, 2000) - 1000)::INTEGER AS k,
  maybe(id, 6, (hash(id)::HUGEINT - 9223372036854775808) >> r(id, 7, 3) * 30)::BIGINT AS big,
  maybe(id, 8, CASE r(id, 9, 200) WHEN 0 THEN 'nan'::DOUBLE WHEN 1 THEN '-inf'::DOUBLE ELSE (r(id, 10, 9000) - 4000) / 8 END) AS x,
  maybe(id, 11, (r(id, 12, 500) - 250)::DECIMAL(30, 2) * CASE WHEN id % 3 = 0 THEN 100000000000000000 ELSE 1 END)::DECIMAL(30, 2) AS w,
  maybe(id, 13, ['', 'é', 'a common prefix, '][1 + r(id, 14, 3)] || substr(md5(r(id, 15, 900)::VARCHAR), 1, r(id, 16, 17))) AS s,
  maybe(id, 17, ['b', 'a', 'a' || chr(0), ''][1 + r(id, 18, 4)]) AS few
FROM range(24000) r(id);
