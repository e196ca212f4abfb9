SELECT id, row_number() OVER w, rank() OVER w, lag(s) OVER w, lead(i, 2, -1) OVER w, lag(i, -1) OVER w, ntile(4) OVER w FROM big WINDOW w AS (PARTITION BY k ORDER BY i, id);
SELECT id, percent_rank() OVER (w ORDER BY g), cume_dist() OVER (w ORDER BY g DESC), avg(d) OVER w FROM big WINDOW w AS (PARTITION BY b);
SELECT id, sum(d) OVER (ORDER BY i RANGE BETWEEN 10 PRECEDING AND 5 FOLLOWING), count(*) OVER (ORDER BY d DESC RANGE 1.125 PRECEDING),
       count(*) OVER (ORDER BY x RANGE BETWEEN CURRENT ROW AND 2 FOLLOWING), count(*) OVER (ORDER BY i RANGE 1.5 PRECEDING) FROM big;
SELECT id, count(*) OVER (ORDER BY ts RANGE INTERVAL 2 DAY PRECEDING), count(*) OVER (PARTITION BY g ORDER BY dt RANGE INTERVAL 36 HOUR PRECEDING) FROM big;
SELECT id, first_value(i IGNORE NULLS) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING), nth_value(s, 3) OVER (ORDER BY id), last_value(1) OVER () FROM mid;
SELECT g, b, sum(sum(d)) OVER (PARTITION BY g), rank() OVER (PARTITION BY grouping(b) ORDER BY count(*) DESC) FROM big GROUP BY ROLLUP (g, b);
SELECT k, id FROM big QUALIFY row_number() OVER (PARTITION BY k ORDER BY ts DESC, id) = 1;
SELECT k, i, dense_rank() OVER (PARTITION BY k ORDER BY i) AS place FROM big QUALIFY place <= 2 AND i < 0;
SELECT id, count(DISTINCT g) OVER (PARTITION BY k), sum(DISTINCT g) OVER (ORDER BY i), median(i) OVER (PARTITION BY k) FROM mid;
SELECT DISTINCT g, count(*) OVER (PARTITION BY g) FROM mid;
SELECT id FROM mid ORDER BY sum(i) OVER (PARTITION BY g) DESC LIMIT 30;
SELECT count(*) OVER (), row_number() OVER () FROM few;
SELECT id, string_agg(s, '>') OVER (PARTITION BY k ORDER BY id), string_agg(s, '>') OVER (ORDER BY g, id DESC ROWS 2 PRECEDING),
       string_agg(s, '>' ORDER BY id DESC) OVER (PARTITION BY k), any_value(s) OVER (PARTITION BY k ORDER BY id) FROM mid;
SELECT id, first(s) OVER w, last(s) OVER w FROM mid WINDOW w AS (PARTITION BY k ORDER BY id);
SELECT id, corr(DISTINCT k, g) OVER (), length(string_agg(DISTINCT s, '>') OVER (PARTITION BY k)) FROM mid;
SELECT id, d / sum(d) OVER (), count(*) OVER (), max(s) OVER (), avg(i) FILTER (WHERE b) OVER () FROM mid WHERE g > 0;
SELECT id FROM (SELECT id, i, count(*) OVER () AS n, median(i) OVER () AS middle FROM big) WHERE id < n / 100 AND i > middle;
-- same as SELECT id, (SELECT sum(m.i + a.g) FROM mid m WHERE m.k = a.k) FROM few a
SELECT id, (SELECT max(total) FROM (SELECT sum(m.i + a.g) OVER () AS total FROM mid m WHERE m.k = a.k)) FROM few a;
-- A batch of these strings would be too long to copy.
SELECT sum(strlen(before)) FROM (SELECT lag(repeat('abcdefghij', 4000) || id) OVER (ORDER BY id) AS before FROM big);
SELECT k, g, dense_rank() OVER (PARTITION BY k ORDER BY g DESC NULLS FIRST) FROM big;
SELECT g, lag(g IGNORE NULLS) OVER w, lead(g IGNORE NULLS) OVER w, row_number() OVER w FROM big WINDOW w AS (ORDER BY g NULLS FIRST);
SELECT id, count(*) OVER (ORDER BY huge DESC RANGE BETWEEN 1 PRECEDING AND 8 FOLLOWING) FROM big WHERE huge BETWEEN -5000000000 AND 5000000000;
SELECT id, sum(d) OVER (PARTITION BY k ORDER BY ts RANGE INTERVAL 20 HOUR PRECEDING), min(s) OVER (ORDER BY d RANGE BETWEEN 2.5 PRECEDING AND 0.25 PRECEDING) FROM big;
-- same as SELECT g, count(*) OVER (ORDER BY g::DECIMAL(9, 0) DESC RANGE 1.5 PRECEDING) FROM mid
SELECT g, count(*) OVER (ORDER BY g::DECIMAL(38, 0) DESC RANGE 1.5 PRECEDING) FROM mid;
