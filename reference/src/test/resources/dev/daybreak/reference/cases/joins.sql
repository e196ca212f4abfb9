SELECT a.id, b.id FROM big a JOIN mid b ON a.k = b.k AND a.i < b.i;
SELECT a.id, b.id FROM mid a FULL JOIN few b ON a.i < b.i AND a.b;
SELECT a.id, b.id FROM mid a LEFT JOIN zero b ON true;
SELECT a.id, b.id FROM mid a JOIN mid b ON a.k = b.d OR a.huge = b.wide;
SELECT a.id, b.id FROM mid a JOIN few b ON a.odd = b.odd AND a.g IS NOT DISTINCT FROM b.g;
-- names
SELECT * FROM (SELECT id, k, i FROM few) a JOIN (SELECT s, k FROM mid) b USING (k);
SELECT *, a.k AS ak, b.k AS bk FROM (SELECT id, k FROM few) a FULL JOIN (SELECT s, k FROM mid) b USING (k);
SELECT * FROM (SELECT id, k FROM few) a RIGHT JOIN (SELECT s, k FROM mid) b USING (k) LEFT JOIN (SELECT k, d FROM few) c USING (k);
SELECT * FROM (SELECT id, k, g FROM few) a NATURAL JOIN (SELECT g, k, s FROM mid) b;
SELECT id FROM mid SEMI JOIN few USING (k);
SELECT a.id FROM mid a ANTI JOIN few b ON a.k = b.k AND a.i > b.i;
-- A comma binds less tightly than JOIN.
SELECT a.id, b.id, c.id FROM few a, few b RIGHT JOIN mid c ON b.k = c.k;
SELECT a.id, b.id, c.id FROM few a LEFT JOIN (few b JOIN mid c ON b.k = c.k) ON a.g = b.g;
SELECT a.id, one FROM few a LEFT JOIN (SELECT k, 1 AS one FROM mid) b ON a.k = b.k + 20;
SELECT a.id, b.id FROM few a JOIN mid b ON a.k = b.k AND b.i > (SELECT avg(i) FROM big c WHERE c.g = a.g AND c.b = b.b);
SELECT a.id, b.id FROM few a LEFT JOIN mid b ON a.k = b.k AND b.g IN (SELECT g FROM few WHERE b);
SELECT a.id, top.i FROM few a, LATERAL (SELECT i FROM mid b WHERE b.g = a.g ORDER BY i DESC LIMIT 2) top;
SELECT a.id, n FROM few a LEFT JOIN LATERAL (SELECT count(*) + a.id AS n FROM mid b WHERE b.i > a.i) c ON true;
SELECT a.id, b.id FROM big a JOIN mid b ON a.i BETWEEN b.i AND b.i + 9;
SELECT a.id, b.id FROM big a FULL JOIN mid b ON b.x > a.x - 0.25 AND b.x < a.x + 0.25;
SELECT a.id, b.id FROM mid a LEFT JOIN big b ON a.k = b.k AND b.ts >= a.ts AND b.ts < a.ts + INTERVAL 2 DAY;
SELECT a.id, count(*) FROM big a JOIN mid b ON a.code < b.code AND a.s >= b.s GROUP BY a.id;
SELECT a.id, count(*) FROM big a JOIN mid b ON a.wide <= b.wide AND b.odd <= a.odd GROUP BY a.id;
SELECT id FROM big a WHERE NOT EXISTS (SELECT 1 FROM mid b WHERE b.huge > a.huge AND b.g = a.g);
-- same as SELECT a.id, count(b.id) FROM big a LEFT JOIN mid b ON a.g >= b.huge AND a.g < b.huge::HUGEINT + 2 GROUP BY a.id
SELECT a.id, count(b.id) FROM big a LEFT JOIN mid b ON a.g >= b.huge AND a.g < b.huge + 2 GROUP BY a.id;
