-- A cast binds more tightly than any operator.
SELECT d + x::INTEGER, -d::INTEGER * 2, i::VARCHAR || 'x', d::DECIMAL(5, 1)::DOUBLE PRECISION FROM mid;
-- Two slashes divide, and start no comment.
SELECT i // 7 * 2, 100 * i // 3 % 5, '//' AS text, i == 7 FROM mid /*+ no hint */;
SELECT id AS date, k AS value, g AS year, i AS user, d AS time, s AS range, b AS first FROM few WHERE date > 0 ORDER BY year;
SELECT t.date, "select", "a ""b" FROM (SELECT dt AS date, i AS "select", 1 AS "a ""b" FROM few) t;
SELECT i ISNULL, i NOTNULL, b IS UNKNOWN, b IS NOT TRUE, FROM few;
SELECT 1, 1.50, 1e3, 0.001, 12345678901, 123456789012345678901, -2147483648, 'it''s', NULL, true;
SELECT * EXCLUDE (k, s) FROM few;
SELECT f.* REPLACE (i + 1 AS i) FROM few f;
SELECT i + 1 AS next, next * 2 AS twice FROM mid WHERE next > 0;
SELECT -i AS i FROM mid WHERE i > 0 ORDER BY i + 1;
SELECT g, b, count(*), 1 FROM mid GROUP BY ALL ORDER BY ALL DESC;
SELECT s FROM mid ORDER BY i DESC NULLS FIRST, id LIMIT 7 OFFSET 3;
SELECT id FROM big LIMIT 0;
SELECT * FROM (SELECT id FROM big ORDER BY id DESC OFFSET 5 ROWS FETCH FIRST 3 ROWS ONLY);
SELECT DISTINCT g + 1 AS h FROM mid ORDER BY g + 1 DESC;
SELECT * FROM (VALUES (1, 'a'), (2.5, NULL), (NULL, 'c')) v(n, t);
WITH a(n) AS MATERIALIZED (SELECT k FROM mid), few AS (SELECT n FROM a WHERE n > 7) SELECT * FROM few JOIN a USING (n);
SELECT trim(BOTH 'a' FROM s), trim(LEADING FROM s), trim(s, 'a'), position('b' IN s), substring(s FROM 2 FOR 2) FROM mid;
SELECT 'n' || i + 1, i * 2 || 'n', 'n' || i * 2 || 'm', ('1' || '2')::INTEGER + 1, dt + 1 || '' FROM mid;
SELECT i IS DISTINCT FROM k, NOT i = k, i < k IS NULL, b = i BETWEEN 1 AND 500 FROM mid;
-- names
SELECT ID, m.k, i + 1, -i, count(*), sum(d), count(DISTINCT s), i IS NULL, CAST(i AS BIGINT), coalesce(i, 0), s LIKE 'a%',
       i IN (1, 2), i BETWEEN 1 AND 2, CASE WHEN b THEN 1 END, max(d) FILTER (WHERE b), rank() OVER (ORDER BY i DESC), 'a', 1.5
FROM mid m GROUP BY id, k, i, s, b;
-- names
SELECT * FROM (SELECT i, i, k AS i FROM few);
-- same as SELECT i AS "a b" FROM few
SELECT `i` AS `a b` FROM few;
SELECT DISTINCT ON (g, b) g, id, s FROM big ORDER BY g DESC, i, id;
SELECT * FROM ((SELECT k FROM few) UNION (SELECT g FROM few) ORDER BY 1 LIMIT 3);
-- same as SELECT s FROM mid WHERE id IN (SELECT id FROM mid WHERE b ORDER BY id DESC LIMIT 3)
SELECT s FROM (SELECT s, b FROM mid ORDER BY id DESC) WHERE b LIMIT 3;
-- same as SELECT s FROM mid WHERE id >= 117
WITH latest AS (SELECT s FROM mid ORDER BY id DESC) SELECT * FROM latest LIMIT 3;
SELECT E'it\'s // == \t', e'\\', '\', '-- /* */';
FROM few;
WITH t AS (FROM few SELECT id, k WHERE k > 0) FROM t UNION ALL FROM mid SELECT id, g;
SELECT k, count(*) FILTER (i > 0), max(extract('year' FROM dt)), FROM (FROM mid) GROUP BY k, ORDER BY k;
SELECT 1_000 AS left, 2 IS DISTINCT FROM 3 AS all WHERE 1 = 1 UNION ALL SELECT 2, NULL WHERE false;
SELECT * EXCLUDE s FROM few;
SELECT a.id, b.id, (a.s, a.b) <> (b.s, b.b) FROM few a JOIN mid b ON (a.k, a.g) = (b.k, b.g);
-- same as SELECT k, g, count(*) FROM mid GROUP BY ROLLUP (k, g)
SELECT k, g, count(*) FROM mid GROUP BY k, g WITH ROLLUP;
-- same as SELECT id FROM mid WHERE regexp_matches(s, 'b') EXCEPT SELECT id FROM few
SELECT id FROM mid WHERE s REGEXP 'b' MINUS SELECT id FROM few;
SELECT 1 /* a /* nested */ + 1 -- */ + 2;
SELECT 1 + "$concat" + 7 % "$divide" % 2 AS by FROM (SELECT 5 AS "$concat", 5 AS "$divide");
SELECT id, 1 AS "a.b" FROM few a ORDER BY a.b, id;
SELECT id FROM (SELECT id FROM few ORDER BY id DESC FETCH FIRST ROW ONLY);
SELECT 'x' FROM few GROUP BY ALL;
SELECT 'x', count(*) FROM zero GROUP BY ALL;
SELECT i AS a, k AS a FROM few ORDER BY a;
WITH a AS (SELECT id FROM few ORDER BY id DESC), c AS (SELECT * FROM a WHERE id > 0) SELECT * FROM (SELECT * FROM c LIMIT 2);
SELECT id, row_number() OVER (), lag(id) OVER (), last_value(id) OVER (), sum(id) OVER (), rank() OVER () FROM (SELECT id FROM mid ORDER BY ts DESC, id);
SELECT g, string_agg(code, ','), first(id), last(id), any_value(i) FROM (SELECT * FROM mid ORDER BY ts DESC, id) GROUP BY g;
SELECT count(*), row_number() OVER () FROM (SELECT * FROM mid ORDER BY ts);
-- same as SELECT g, max(id) FROM mid GROUP BY g
SELECT DISTINCT ON (g) g, id FROM (SELECT * FROM mid ORDER BY id DESC);
-- names
SELECT CAST(i AS VARCHAR(10)), i::DECIMAL(12,2), (i & 7) + 1, s || s FROM few;
SELECT 2 * 0.000_5, 1_000.2_5,  0.1_2, 1e1_0, 1_0e1, 12_345, t1_0 FROM (SELECT 1 AS t1_0);
SELECT $$it's$$, $a$ $$ -- /* $a$, $$$$, 'x$$y', $$two
lines$$ || '.';
SELECT (SELECT NULL) UNION ALL SELECT (SELECT NULL FROM few LIMIT 1) UNION ALL SELECT true;
SELECT * FROM (VALUES (NULL)) UNION ALL SELECT lag(NULL) OVER () UNION ALL SELECT unnest([NULL]) UNION ALL SELECT try(NULL) UNION ALL SELECT true;
SELECT id + 1 AS next, (SELECT next), (SELECT count(*) FROM few f WHERE f.id < next), 5 AS k, (SELECT k) FROM mid;
SELECT id % 3 AS part FROM mid WHERE EXISTS (SELECT 1 FROM few WHERE g = part);
SELECT id AS a, -id AS c FROM few UNION SELECT g AS p, id AS q FROM few UNION ALL SELECT 7 AS m, 8 AS n ORDER BY q DESC, m LIMIT 5;
SELECT b IS DISTINCT FROM i > 1, b = NOT i IS NULL, i IS NULL::INT + 1, k IN (7, 8)::INT, 'a' IN s FROM mid;
FROM (SELECT * EXCLUDE (s) REPLACE (i + 1 AS i) FROM few ORDER BY id LIMIT 2 + 1 OFFSET (1));
SELECT k FROM few UNION SELECT g FROM mid INTERSECT SELECT 1 EXCEPT SELECT 7;
SELECT id FROM mid WHERE k IN ((SELECT 7) UNION (SELECT g FROM few) ORDER BY 1 LIMIT 3);
SELECT NOT i = k, NOT i IN (1, 2), count(*) FROM few GROUP BY ROLLUP (i <> k, i NOT IN (1, 2), i, k);
SELECT * FROM (VALUES ('OSL'), ('OSL'), ('AMS')) p(hub) CROSS JOIN (VALUES ('fuel', 3), ('toll', 5)) f(kind, fee) PIVOT (sum(fee) FOR kind IN ('fuel', 'toll'));
SELECT * FROM (VALUES ('OSL'), ('OSL')) p(hub), (VALUES ('fuel', 3)) f(kind, fee) PIVOT (sum(fee) FOR kind IN ('fuel'));
SELECT if(n > 5, 1, 0), ifnull(n, 2), count(*) FROM (VALUES (7), (3), (NULL)) v(n) GROUP BY ROLLUP (n, CASE WHEN n > 5 THEN 1 ELSE 0 END, coalesce(n, 2));
SELECT * FROM (VALUES (1), (1)) o(z), (VALUES ('OSL'), ('OSL')) p(hub) CROSS JOIN (VALUES ('fuel', 3)) f(kind, fee) PIVOT (sum(fee) FOR kind IN ('fuel'));
SELECT * FROM (VALUES ('7'), ('07'), ('x')) v(s) PIVOT (count(*) FOR s IN (7, 10));
SELECT * FROM (VALUES (1, 10), (2, 20), (NULL, 30)) v(m, n) PIVOT (max(n) FOR m IN ('01', '2', 'x', NULL));
SELECT * FROM (VALUES (1.50, true, 10), (2.00, false, 20)) v(m, b, n) PIVOT (max(n) FOR (m, b) IN ((1.50, 'true'), (2, 'false')));
