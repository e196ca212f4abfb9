SELECT count(*), count(i), sum(i), sum(huge), sum(wide), avg(d), min(s), max(ts), sum(b), count_if(b) FROM big;
SELECT count(*), sum(i), avg(x), min(s), count(DISTINCT k), median(i) FROM zero;
SELECT g, count(DISTINCT k), count(DISTINCT s), sum(DISTINCT d), avg(DISTINCT i), count(*), max(DISTINCT x) FROM big GROUP BY g;
SELECT k, count(*) FILTER (WHERE b), sum(d) FILTER (WHERE i > 0), count(DISTINCT g) FILTER (WHERE NOT b) FROM big GROUP BY k;
SELECT g, b, grouping(g, b), grouping(b), count(*), sum(g), count(DISTINCT k), sum(coalesce(i, 1)) FROM big GROUP BY CUBE (g, b);
SELECT g, b, s, count(*) FROM mid GROUP BY s, ROLLUP ((g, b));
SELECT g, count(*) FROM mid GROUP BY GROUPING SETS ((g), (g), (), ());
-- The grand total has a row even if the table has none.
SELECT g, count(*), count(1), sum(1), max(coalesce(i, 5)) FROM zero GROUP BY ROLLUP (g);
SELECT i % 3 AS r, (i % 3) * 2, count(*) AS n FROM big GROUP BY r HAVING n > 10 AND r <> 0 ORDER BY sum(d) DESC;
SELECT g, sum(i) AS i FROM mid GROUP BY 1 HAVING i > 0;
SELECT 1 FROM zero HAVING true;
SELECT odd, count(*) FROM big GROUP BY odd;
-- same as SELECT g, median(i), median(d::DECIMAL(10, 3)), median(x), median(s), median(dt), quantile_cont(d::DECIMAL(11, 4), 0.25), quantile_disc(i, 0.9), quantile_disc(s, 0), percentile_cont(0.75) WITHIN GROUP (ORDER BY x) FROM big GROUP BY ROLLUP (g)
SELECT g, median(i), median(d), median(x), median(s), median(dt), quantile_cont(d, 0.25), quantile_disc(i, 0.9), quantile_disc(s, 0),
       percentile_cont(0.75) WITHIN GROUP (ORDER BY x) FROM big GROUP BY ROLLUP (g);
SELECT g, arg_min(s, id), arg_max(i, id), max_by(dt, id) FILTER (WHERE b), mode(k) FROM big GROUP BY g;
-- same as SELECT g, min(s) FROM big GROUP BY g
SELECT g, any_value(s) FROM big GROUP BY g;
SELECT g, stddev(i), stddev_pop(d), variance(x), var_pop(x), covar_samp(i, x), covar_pop(d, f), corr(i, d), bit_and(i), bit_or(k), bit_xor(huge) FROM big GROUP BY g;
-- A large mean costs no digits.
-- same as SELECT var_pop(x) FROM big
SELECT var_pop(x + 1e12) FROM big;
SELECT id, stddev(i), var_pop(i) FROM few GROUP BY id;
SELECT g, string_agg(s, '|' ORDER BY id DESC), string_agg(DISTINCT s ORDER BY s), string_agg(i, '' ORDER BY b NULLS FIRST, id) FILTER (WHERE i > 0) FROM mid GROUP BY g;
-- same as SELECT string_agg(s, ';' ORDER BY s), string_agg(code, ',' ORDER BY id) FROM mid
SELECT string_agg(s, ';'), listagg(code, ',') WITHIN GROUP (ORDER BY id) FROM mid;
SELECT g, first(s ORDER BY i DESC, id), last(s ORDER BY id), any_value(s ORDER BY id), first(k ORDER BY id) FILTER (WHERE b), sum(i ORDER BY id) FROM mid GROUP BY g;
-- same as SELECT count(DISTINCT code) FROM big
SELECT approx_count_distinct(code) FROM big;
-- A constant that is a key is null outside its grouping sets.
-- DuckDB also takes the 1 of count(*) + 1 for that key, so it is given another spelling.
-- same as SELECT 'a' AS c, 1 AS n, count(*) - -1, 'a' || count(*) FROM few GROUP BY ROLLUP (c, n) HAVING c IS NOT NULL
SELECT 'a' AS c, 1 AS n, count(*) + 1, 'a' || count(*) FROM few GROUP BY ROLLUP (c, n) HAVING c IS NOT NULL;
-- same as SELECT quantile_cont((d * 100000)::DECIMAL(25, 9), 0.1234567)::DECIMAL(25, 7)::DECIMAL(25, 9) FROM few
SELECT quantile_cont(d * 100000, 0.1234567) FROM few;
SELECT g, count(DISTINCT (k, b)), count(DISTINCT (k, s)) FILTER (WHERE b), count(DISTINCT k), count((k, i)) FROM big GROUP BY ROLLUP (g);
SELECT k, regr_slope(x, i), regr_intercept(x, i), regr_count(x, i)::BIGINT, regr_avgx(x, i), regr_avgy(x, i), geomean(id + 1) FROM mid GROUP BY k;
SELECT g, round(epoch(avg(ts - dt))) FROM mid GROUP BY g;
-- same as SELECT count(DISTINCT (k, g)) FILTER (WHERE k + g IS NOT NULL), count(DISTINCT k), quantile_disc(x, 0.9), quantile_cont(x, 0.9) FROM big
SELECT count(DISTINCT k, g), approx_distinct(k), approx_percentile(x, 0.9), percentile(x, 0.9) FROM big;
SELECT g, mode(k), count(*), sum(x), min(k), max(s) FROM big GROUP BY g;
SELECT mode(k), count(*), avg(d) FROM zero;
SELECT g, mode(k), count(DISTINCT s) FROM big GROUP BY ROLLUP (g);
SELECT g, max(n), sum(n) FROM (SELECT g, count(i) OVER (PARTITION BY g, k) AS n FROM big) GROUP BY g;
-- Two large groups that no hash separates.
SELECT nullif(id % 2, 1), length(string_agg(repeat('abcdefghij', 300) || id)) FROM big GROUP BY 1;
-- A null that is made of columns is a key of GROUP BY ALL, and one that is written out is none.
SELECT d + NULL FROM mid GROUP BY ALL;
SELECT CASE WHEN b THEN NULL END, count(*) FROM zero GROUP BY ALL;
WITH c AS (SELECT NULL AS z, id FROM mid) SELECT z FROM c GROUP BY ALL;
SELECT * FROM (SELECT NULL AS z FROM mid) GROUP BY ALL;
SELECT NULL, max(NULL), CASE WHEN sum(i) > 0 THEN NULL END, count(*) FROM zero WHERE b GROUP BY ALL;
SELECT g, d + NULL, NULL, count(*) FROM mid GROUP BY ALL;
-- same as SELECT g, median(i::DECIMAL(38, 1)), median(i::HUGEINT), sum(i) // 4, sum(i::DECIMAL(9, 0)) // 4, floor(sum(d)) // 4, sum(i::HUGEINT) // 4 FROM mid GROUP BY g
SELECT g, median(i::DECIMAL(38, 0)), median(i::HUGEINT), sum(i) // 4, sum(i::DECIMAL(9, 0)) // 4, floor(sum(d)) // 4, sum(i::HUGEINT) // 4
FROM mid GROUP BY g;
-- same as SELECT g, quantile_cont(d::DECIMAL(32, 4), 0.25), median(-d::DECIMAL(20, 3)), median(-d::DECIMAL(10, 3)) FROM mid GROUP BY g
SELECT g, quantile_cont(d::DECIMAL(30, 2), 0.25), median(-d::DECIMAL(19, 2)), median(-d) FROM mid GROUP BY g;
-- same as SELECT g, first(s ORDER BY i DESC, x, s), first(x ORDER BY i DESC, x, s), last(s ORDER BY i DESC, x, s) FROM big GROUP BY g
SELECT g, first(s ORDER BY i DESC), first(x ORDER BY i DESC), last(s ORDER BY i DESC) FROM big GROUP BY g;
-- An ORDER BY inside a call counts.
SELECT g, quantile_cont(x, 0.25 ORDER BY x DESC), quantile_disc(i, 0.3 ORDER BY i DESC), quantile_disc(i, 0.3 ORDER BY i), percentile_disc(0.5) WITHIN GROUP (ORDER BY k DESC), percentile_cont(0.1) WITHIN GROUP (ORDER BY i DESC) FILTER (WHERE b) FROM mid GROUP BY g;
SELECT g, arg_max(id, k // 10 ORDER BY id), arg_max(s, b ORDER BY id DESC), min_by(id, b ORDER BY s DESC, id) FILTER (WHERE k > 2), arbitrary(s ORDER BY id DESC) FROM big GROUP BY g;
SELECT g, mode(k ORDER BY id), mode(s ORDER BY id DESC), mode() WITHIN GROUP (ORDER BY i), mode() WITHIN GROUP (ORDER BY i DESC) FROM mid GROUP BY g;
SELECT id, arg_max(id, b ORDER BY id) OVER (PARTITION BY g), arg_min(id, b ORDER BY id DESC) OVER (ORDER BY id ROWS 3 PRECEDING) FROM mid;
-- Free choices take one row: a row's id and its negative cancel out.
-- same as SELECT g, 0::BIGINT, 0::BIGINT FROM big GROUP BY g
SELECT g, (any_value(id) + any_value(-id))::BIGINT, (first(id, true) + arbitrary(-id))::BIGINT FROM big GROUP BY g;
-- same as SELECT g, 0::BIGINT, 0::BIGINT FROM big GROUP BY ROLLUP (g)
SELECT g, (arg_max(id, id % 3) + max_by(-id, id % 3))::BIGINT, (arg_min(id, id % 2) + arg_min(-id, id % 2 + 1))::BIGINT FROM big GROUP BY ROLLUP (g);
-- same as SELECT g, 0::BIGINT, count(DISTINCT k) FROM big GROUP BY g
SELECT g, (any_value(id) + arg_max(-id, 1))::BIGINT, count(DISTINCT k) FROM big GROUP BY g;
-- same as SELECT g, 0::BIGINT, 0::BIGINT FROM big GROUP BY g
SELECT g, (first(id ORDER BY id % 3 DESC) + arg_max(-id, id % 3))::BIGINT, (any_value(id) + any_value(-id))::BIGINT FROM big GROUP BY g;
-- same as SELECT g, 0::BIGINT FROM big GROUP BY g
SELECT g, (last(id ORDER BY id % 3) + arg_max(-id, id % 3))::BIGINT FROM big GROUP BY g;
-- Too many values to hold as keys.
-- same as SELECT g, 0::BIGINT FROM big GROUP BY g
SELECT g, (any_value(id) + any_value(-id) + any_value(2 * id) + any_value(-2 * id) + any_value(3 * id) + any_value(-3 * id) + any_value(4 * id) + any_value(-4 * id) + any_value(5 * id) + any_value(-5 * id))::BIGINT FROM big GROUP BY g;
-- A row without nulls is preferred, and each filter's calls agree among themselves.
-- same as SELECT 2, 5, 0, 0
SELECT any_value(p), any_value(q), any_value(p) FILTER (WHERE r) + any_value(-p) FILTER (WHERE r), any_value(p) FILTER (WHERE NOT r) + any_value(-p) FILTER (WHERE NOT r)
FROM (VALUES (1, NULL, true), (2, 5, true), (3, NULL, false), (4, NULL, false), (NULL, 1, true)) t(p, q, r);
-- same as SELECT id, 0::BIGINT, 0::BIGINT FROM mid
SELECT id, (any_value(id) OVER w + any_value(-id) OVER w)::BIGINT, (arg_max(id, id // 4) OVER (ORDER BY id ROWS 5 PRECEDING) + arg_max(-id, id // 4) OVER (ORDER BY id ROWS 5 PRECEDING))::BIGINT FROM mid WINDOW w AS (PARTITION BY g);
-- Joined strings line up, without an order and among its ties.
-- same as SELECT g, true, true, true FROM big GROUP BY g
SELECT g, translate(string_agg(id), '0123456789', '9876543210') = string_agg(flipped),
  translate(string_agg(id ORDER BY b DESC), '0123456789', '9876543210') = string_agg(flipped ORDER BY b DESC),
  translate(string_agg(id ORDER BY b, k), '0123456789', '9876543210') = array_to_string(list(flipped ORDER BY b, k), ',')
FROM (SELECT *, translate(id::VARCHAR, '0123456789', '9876543210') AS flipped FROM big) GROUP BY g;
-- same as SELECT id, true, true FROM mid
SELECT id, translate(string_agg(id) OVER (PARTITION BY g), '0123456789', '9876543210') = string_agg(flipped) OVER (PARTITION BY g),
  translate(string_agg(id) OVER (ORDER BY g), '0123456789', '9876543210') = string_agg(flipped) OVER (ORDER BY g)
FROM (SELECT *, translate(id::VARCHAR, '0123456789', '9876543210') AS flipped FROM mid);
-- same as SELECT 0.015::DECIMAL(4, 3), -0.0175::DECIMAL(5, 4), 0.02
SELECT median(x), quantile_cont(-x, 0.25), quantile_cont(x, 1) FROM (VALUES (0.01), (0.02)) t(x);
SELECT p AND (q AND r) AS k, count(*) FROM (VALUES (true, true, true), (true, false, true), (false, true, true)) t(p, q, r) GROUP BY ROLLUP (p AND q AND r, p, q, r);
SELECT p OR (q OR r) AS k, count(*) FROM (VALUES (true, true, true), (true, false, true), (false, true, true)) t(p, q, r) GROUP BY ROLLUP (p OR q OR r, p, q, r);
SELECT p AND q AND r AS k, count(*) FROM (VALUES (true, true, true), (true, false, true), (false, true, true)) t(p, q, r) GROUP BY ROLLUP (p AND (q AND r));
SELECT p AND (q AND r) AS k, count(*) FROM (VALUES (true, true, true), (true, false, true), (false, true, true)) t(p, q, r) GROUP BY ROLLUP (p, q AND r, q, r);
SELECT (p AND q) AND r AS k, count(*) FROM (VALUES (true, true, true), (true, false, true), (false, true, true)) t(p, q, r) GROUP BY ROLLUP (p AND q, r, p, q);
SELECT p OR (q AND r) AS k, count(*) FROM (VALUES (true, true, true), (true, false, true), (false, true, true)) t(p, q, r) GROUP BY ROLLUP (p, q AND r, q, r);
