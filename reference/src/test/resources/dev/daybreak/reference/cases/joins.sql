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
