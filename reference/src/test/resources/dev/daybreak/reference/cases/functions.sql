SELECT i / k, d / 3, wide / d, f / 2, f * d, x / 0, i // 0, i % 0, d // 2, x // 0, g + 1, g * 1000000, d * i, wide + i FROM mid;
SELECT round(x, 1), round(d, 1), round(d, -1), round(i, -2), trunc(x), floor(i), ceil(d), sign(x), abs(g), mod(i, 7) FROM mid;
SELECT sqrt(abs(x)), cbrt(x), exp(x / 10), ln(id + 1), log(id + 1), log2(id + 1), log(3, id + 1), pow(x, 2), atan2(x, i), sin(x), degrees(x), radians(x), pi() FROM mid;
SELECT isnan(odd), isinf(odd), isfinite(odd), odd = odd, odd > 1e308, gcd(i, k), lcm(i, k), xor(i, k), bit_count(i) FROM mid;
SELECT d::INTEGER, x::INTEGER, d::DOUBLE, wide::DOUBLE, x::DECIMAL(6, 1), d::DECIMAL(5, 0), i::BOOLEAN, x::VARCHAR, f::VARCHAR, odd::VARCHAR, wide::VARCHAR, i::DECIMAL, i::HUGEINT FROM mid;
SELECT TRY_CAST(s AS INTEGER), TRY_CAST(huge AS INTEGER), TRY_CAST(s AS DATE), TRY_CAST(odd AS BIGINT), TRY_CAST(s AS BOOLEAN), ts::TIME, ts::DATE FROM mid;
SELECT id FROM mid WHERE dt = '2024-02-01' OR ts > '2024-03-01' OR i = '7' OR dt IN ('2024-02-02', '2024-02-03') OR d < '-100.5';
SELECT len(s), strlen(s), upper(s), instr(s, 'b'), ends_with(s, 'c'), levenshtein(regexp_replace(s, '[^ -~]', '?', 'g'), 'abc'), sha256(s), chr(id + 200), s || code, concat(s, NULL, i) FROM mid;
SELECT s LIKE 'a!%c' ESCAPE '!', s ILIKE 'ZÜ%', s SIMILAR TO 'a.*', s ~ 'a.', s !~ 'a.', regexp_full_match(s, 'A.*', 'i'),
       regexp_extract(code, '(\w+)-(\d+)', 2), regexp_replace(code, '(\d)(\d)', '\2\1') FROM mid;
SELECT year(dt), month(dt), day(dt), dayofweek(dt), dayofyear(dt), weekofyear(dt), yearweek(dt), quarter(dt), hour(ts), microsecond(ts), epoch(ts), epoch_ms(ts), epoch_us(ts), monthname(dt) FROM mid;
SELECT dt + INTERVAL 1 MONTH, dt - INTERVAL '2' YEAR, ts + INTERVAL (g) DAY, ts + INTERVAL '1 year 2 months 3 days 04:05:06', dt + g * INTERVAL 1 MONTH,
       INTERVAL 90 MINUTES + ts, ts + '1 day', date_add(dt, INTERVAL 2 WEEK), ts - to_seconds(x), dt + TIME '10:11:12' FROM mid;
SELECT (ts - dt)::VARCHAR, epoch(ts - TIMESTAMP '2024-01-01'), ts - dt > INTERVAL 3 DAY, date_sub('month', dt, ts), datediff('day', dt, ts), ts::TIME + INTERVAL 5 HOUR FROM mid;
SELECT make_date(2024, 2, 1 + id % 29), make_timestamp(2024, 1, 2, 3, 4, 5.5), epoch_ms(id * 1000), strftime(dt, '%d.%m.%Y %a %j'),
       strptime('2024/02/' || (1 + id % 29), '%Y/%m/%d'), try_strptime(s, '%Y'), date(ts) FROM mid;
SELECT coalesce(NULL, g, 1), coalesce(d, i), ifnull(s, 'none'), CASE WHEN b THEN dt ELSE ts END, CASE g WHEN 1 THEN 1.5 WHEN 2 THEN 100 END, nullif(i, d), greatest(x, i, d) FROM mid;
-- A branch that is not taken raises no error.
SELECT CASE WHEN huge BETWEEN -10 AND 10 THEN huge * 1000 END, CASE WHEN id < 0 THEN 2147483647 + 1 ELSE 0 END FROM mid;
-- same as SELECT to_timestamp(id), (dt + INTERVAL 2 MONTH)::DATE, coalesce(i, 0), regexp_matches(s, 'b') FROM few
SELECT to_timestamp(id), add_months(dt, 2), nvl(i, 0), s RLIKE 'b' FROM few;
-- The strings of a whole batch would be too long.
SELECT count(*) FROM big WHERE strlen(repeat('abcdefghij', 4000 + id % 2)) > 40000;
SELECT time_bucket(INTERVAL 15 MINUTE, ts), time_bucket(INTERVAL '1 week', dt), unicode(s) FROM mid;
-- same as SELECT if(i IS NULL, 0, 1), i / nullif(g, 0), (i % 7 + 7) % 7, strpos(s, 'b'), replace(s, 'a', ''), s IS NULL, isodow(dt) FROM mid
SELECT nvl2(i, 1, 0), try_divide(i, g), pmod(i, 7), locate('b', s), replace(s, 'a'), isnull(s), day_of_week(dt) FROM mid;
-- same as SELECT (dt + to_months(g))::DATE, ts + INTERVAL 3 HOUR, dt - 3, dt - DATE '2024-01-01', date_sub('day', dt, ts), trunc(epoch(ts))::BIGINT FROM mid
SELECT date_add('month', g, dt), dateadd(hour, 3, ts), date_sub(dt, 3), datediff(dt, '2024-01-01'), datediff(day, dt, ts), unix_timestamp(ts) FROM mid;
-- same as SELECT strftime(ts, '%Y-%m-%dT%H:%M:%S.%g %a'), strftime(ts, '%-d %B %Y %H:%M'), DATE '2024-02-03', TIMESTAMP '2024-02-03 04:05:00' FROM mid
SELECT date_format(ts, 'yyyy-MM-dd''T''HH:mm:ss.SSS E'), date_format(ts, '%e %M %Y %H:%i'), to_date('3/2/2024', 'd/M/yyyy'), date_parse('20240203 04:05', '%Y%m%d %H:%i') FROM mid;
SELECT hour(INTERVAL 36 HOUR), day(INTERVAL 36 HOUR), (INTERVAL 36 HOUR)::VARCHAR, INTERVAL 36 HOUR, hour(INTERVAL '1 day 2 hours'), day(INTERVAL '49:00:00'), (INTERVAL '2 hours ago')::VARCHAR, INTERVAL 1 DAY = INTERVAL 24 HOUR;
SELECT hour(span), day(span), span::VARCHAR, day(gap), hour(gap), day(coalesce(gap, INTERVAL 0 SECOND)), hour(greatest(gap, INTERVAL 1 HOUR)), day(gap / 3), (span / 7)::VARCHAR, (span * x)::VARCHAR, (-gap)::VARCHAR, epoch(gap * 3), dt + INTERVAL 1 DAY * d, gap > span FROM (SELECT to_seconds(i * 1000) AS span, ts - dt AS gap, x, d, dt FROM mid);
SELECT count(*) FROM few a JOIN mid b ON to_hours(a.g * 24) = to_days(b.g);
-- same as SELECT day((ts - dt) * 3 + TIMESTAMP '2000-01-01' - TIMESTAMP '2000-01-01') FROM few
SELECT day(justify_hours((ts - dt) * 3)) FROM few;
SELECT reverse('e' || chr(769) || s), reverse('🇳🇴' || s), reverse(s), TRY_CAST('2024-01-01 10:00:00 or later' AS DATE), TRY_CAST('2024-01-011' AS DATE) FROM mid;
SELECT sum((CASE WHEN NULL THEN 0.5 END) % 2.5) FROM few UNION ALL SELECT d FROM few;
WITH blank AS (SELECT NULL AS nothing) SELECT coalesce(nothing, 'x'), coalesce(d * NULL, 1), coalesce(CASE WHEN b THEN NULL END, s) FROM blank, few;
SELECT id, strftime(dt, '%Y-%m') || dayname(dt), coalesce(dt::VARCHAR, 'none') FROM big WHERE dt IS NULL OR year(dt) = 2024;
SELECT strftime(dt, '%b %Y'), count(*) FROM big GROUP BY 1;
SELECT id, huge IN (-70, -1, 0, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 56), i IN (-64, -1, 0, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 63, NULL) FROM big;
SELECT wide::DOUBLE::VARCHAR, trunc(odd, g) FROM mid;
SELECT g, fsum(d), regr_intercept(odd, k) FROM mid GROUP BY g;
SELECT g, median(ts::TIME), min(g >> k) FROM mid GROUP BY g;
-- same as SELECT w // 2, h // 2, w % 4, h % 4, h * g, w * g, h + w, h * d, h + d, floor(h), ceil(w), round(h, -1), trunc(h), -h, abs(h), coalesce(w::DECIMAL(38, 2), 0.75), coalesce(h, 0.75), greatest(h, w), h = d, w < d, h IN (7, 1.5), h / 2, h // 0, h + NULL, x::HUGEINT, d::HUGEINT, typeof(h), typeof(w), typeof(h + i), typeof(h * w), typeof(99999999999999999999) FROM (SELECT *, i::DECIMAL(38, 0) AS w, i::HUGEINT AS h FROM mid)
SELECT w // 2, h // 2, w % 4, h % 4, h * g, w * g, h + w, h * d, h + d, floor(h), ceil(w), round(h, -1), trunc(h), -h, abs(h),
  coalesce(w, 0.75), coalesce(h, 0.75), greatest(h, w), h = d, w < d, h IN (7, 1.5), h / 2, h // 0, h + NULL, x::HUGEINT, d::HUGEINT,
  typeof(h), typeof(w), typeof(h + i), typeof(h * w), typeof(99999999999999999999)
FROM (SELECT *, i::DECIMAL(38, 0) AS w, i::HUGEINT AS h FROM mid);
SELECT TRY_CAST('epoch' AS DATE), TRY_CAST('epoch' AS TIMESTAMP);
SELECT d, t, d::VARCHAR, t::VARCHAR, d::TIMESTAMP, t::DATE, d = t, d > DATE '2024-01-01', t < 'infinity', d = TIMESTAMP 'infinity',
  epoch_ms(t), try(year(d)), try(hour(t)), try(date_diff('day', DATE '2020-01-01', d))
FROM (SELECT v::DATE AS d, v::TIMESTAMP AS t FROM (VALUES ('infinity'), ('-infinity'), ('2024-02-29')) moments(v));
-- same as SELECT 0.125::DECIMAL(38, 3), 1.125::DECIMAL(38, 3), 0.125::DECIMAL(38, 3)
SELECT coalesce(sum(x) FILTER (WHERE x > 5), 0.125), greatest(sum(x), 1.125), CASE WHEN sum(x) > 5 THEN sum(x) ELSE 0.125 END FROM (SELECT 1.00 x);
-- same as SELECT sum(d)::DECIMAL(38, 5) FROM few UNION ALL SELECT 0.00125
SELECT sum(d) FROM few UNION ALL SELECT 0.00125;
-- same as SELECT id, i = 1.4, i > 0.6, i IN (1.4, 2), i BETWEEN -0.6 AND 7.6, d >= 1.004, coalesce(i, 0.5) FROM mid
SELECT id, i = '1.4', i > '0.6', i IN ('1.4', '2'), i BETWEEN '-0.6' AND '7.6', d >= '1.004', coalesce(i, '0.5') FROM mid;
-- same as SELECT * FROM (VALUES ('1', true, true, 1::BIGINT), ('1.0', true, true, 1), ('1.4', false, false, 0))
SELECT x, x = 1, x IN (1, 2), (SELECT count(*) FROM (SELECT 1 n) WHERE n = x) FROM (VALUES ('1'), ('1.0'), ('1.4')) t(x);
-- same as SELECT id, lag(i::DECIMAL(11, 1), 1, 0.5) OVER w, lag(i, 1, 0) OVER w, lead(dt::TIMESTAMP, 1, TIMESTAMP '2026-01-31 08:00') OVER w FROM few WINDOW w AS (ORDER BY id)
SELECT id, lag(i, 1, 0.5) OVER w, lag(i, 1, 0.0) OVER w, lead(dt, 1, TIMESTAMP '2026-01-31 08:00') OVER w FROM few WINDOW w AS (ORDER BY id);
SELECT c, p, regexp_matches(chr(c::INTEGER), p) FROM (SELECT * FROM range(1, 129) UNION VALUES (304), (305), (383), (8490)) codes(c), (SELECT flag || '[' || sign || piece || ']' AS p FROM (VALUES (''), ('(?i)')) flags(flag), (VALUES (''), ('^')) signs(sign), (SELECT '[:' || inner_sign || name || ':]' AS piece FROM (VALUES (''), ('^')) s(inner_sign), (VALUES ('alnum'), ('alpha'), ('ascii'), ('blank'), ('cntrl'), ('digit'), ('graph'), ('lower'), ('print'), ('punct'), ('space'), ('upper'), ('word'), ('xdigit')) n(name) UNION VALUES ('\w'), ('\W'), ('\W_')) UNION VALUES ('(?i)\w'), ('(?i)\W'), ('(?i)\b'));
