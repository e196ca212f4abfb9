SELECT id FROM mid WHERE k NOT IN (SELECT k FROM big WHERE id < 50);
SELECT id FROM mid WHERE k NOT IN (SELECT k FROM few WHERE k IS NOT NULL);
SELECT id FROM mid WHERE k NOT IN (SELECT k FROM zero);
SELECT id, k IN (SELECT k FROM few b WHERE b.g = a.g), k NOT IN (SELECT k FROM zero), NULL IN (SELECT k FROM few) FROM mid a;
SELECT id FROM mid WHERE (k, g) IN (SELECT k, g FROM few);
SELECT id FROM mid WHERE (k, g) IN ((7, 1), (7, 2));
SELECT id, i > ALL (SELECT i FROM few b WHERE b.g = a.g), i <= ANY (SELECT i FROM few), g <> ANY (SELECT g FROM few), g = ALL (SELECT 1) FROM mid a;
-- A count over no rows is 0, and a HAVING can then take its row away.
SELECT id, (SELECT count(*) FROM few b WHERE b.k = a.k), (SELECT count(*) + 1 FROM few b WHERE b.k = a.k HAVING count(*) = 0),
       (SELECT count(*) FROM few b WHERE b.k = a.k GROUP BY b.k), (SELECT coalesce(sum(d), a.d) FROM few b WHERE b.k = a.k) FROM mid a;
SELECT id FROM mid a WHERE EXISTS (SELECT count(*) FROM zero b WHERE b.k = a.k);
SELECT id, (SELECT s FROM few b WHERE b.id = a.id), (SELECT i FROM zero), (SELECT a.i + 1) FROM mid a;
SELECT id, (SELECT sum(b.i * a.g) FROM few b WHERE b.i < a.i OR a.i IS NULL) FROM mid a;
-- DuckDB 1.5.1 finds rows for which b.i <> NULL, so it is asked to count them.
-- same as SELECT id FROM mid a WHERE b OR (SELECT count(*) FROM few b WHERE b.k = a.k AND b.i <> a.i) > 0
SELECT id FROM mid a WHERE b OR EXISTS (SELECT 1 FROM few b WHERE b.k = a.k AND b.i <> a.i);
SELECT id FROM mid a WHERE EXISTS (SELECT 1 FROM few b WHERE b.g = a.g AND NOT EXISTS (SELECT 1 FROM mid c WHERE c.k = b.k AND c.i > a.i));
SELECT id, (SELECT max((SELECT count(*) FROM few c WHERE c.i < b.i AND c.g <> a.g)) FROM few b) FROM few a;
SELECT g, (SELECT count(*) FROM few b WHERE b.g = a.g), sum(i) IN (SELECT i FROM big) FROM mid a GROUP BY g HAVING count(*) > (SELECT count(*) FROM few);
SELECT g, (SELECT count(*) FROM few b WHERE b.g = a.g) FROM mid a GROUP BY ROLLUP (g);
SELECT (SELECT count(*) FROM few b WHERE b.g = a.g) AS n, sum((SELECT max(i) FROM few b WHERE b.k = a.k)) FROM mid a GROUP BY 1;
SELECT id, (SELECT max(r) FROM (SELECT rank() OVER (ORDER BY i) AS r FROM few b WHERE b.i > a.i)) FROM mid a;
SELECT id, (SELECT count(*) FROM (SELECT k FROM few b WHERE b.i > a.i UNION SELECT k FROM mid c WHERE c.g = a.g)) FROM few a;
SELECT id, (WITH near AS (SELECT i FROM mid b WHERE b.g = a.g) SELECT count(*) FROM near p, near q WHERE p.i < q.i) FROM few a;
SELECT id, (SELECT count(*) FROM few b WHERE b.i < a.i) FROM (SELECT * FROM mid ORDER BY g, id LIMIT 20) a;
WITH totals AS (SELECT k, sum(d) AS total FROM big GROUP BY k) SELECT * FROM totals WHERE total > (SELECT avg(total) FROM totals);
-- A subquery's result is a plain column to the queries around it.
SELECT id, (SELECT count(*) FROM mid c WHERE c.i < t.low) FROM (SELECT id, (SELECT min(i) FROM mid b WHERE b.k = a.k) AS low FROM few a) t;
SELECT DISTINCT (SELECT min(i) FROM mid b WHERE b.k = a.k) AS low FROM few a ORDER BY low;
SELECT id, (k, g) IN ((7, 1), (7, NULL)), (k, g) NOT IN (SELECT k, g FROM few) FROM mid;
-- same as SELECT id, 2::BIGINT FROM few
SELECT id, (SELECT count(*) FROM (SELECT max(k) FROM mid WHERE mid.id = few.id + 5000 UNION ALL SELECT min(k) FROM mid WHERE mid.id = few.id + 5000))
FROM few;
-- same as SELECT id, 1::BIGINT FROM few
SELECT id, (SELECT count(*) FROM (SELECT DISTINCT min(k) FROM mid WHERE mid.id = few.id + 5000)) FROM few;
SELECT id, (SELECT sum((SELECT count(*) FROM mid WHERE mid.i < top.i))
            FROM (SELECT i, g FROM big ORDER BY ALL LIMIT 40) top WHERE top.g = few.g)
FROM few;
SELECT id, EXISTS (FROM few p, few q, mid r WHERE o.b AND p.k = o.k AND q.g = p.g AND r.g = o.g AND r.i > o.i + 900), EXISTS (FROM few p, zero WHERE p.k = o.k),
       NOT EXISTS (FROM few p JOIN few q ON o.g > 0 JOIN few r ON r.i < o.i WHERE p.k = o.k AND q.d > (SELECT min(d) FROM mid)) FROM mid o;
