SELECT TIMESTAMPTZ '2026-01-01 23:30:00-06:00', TIMESTAMP WITH TIME ZONE '2026-01-01T00:00:00.5+0530', '2026-01-01 00:00:00Z'::TIMESTAMPTZ, CAST('2026-07-01 10:00:00 Europe/Oslo' AS TIMESTAMP WITH TIME ZONE), '1800-01-01 00:00:00-07:52:58'::TIMESTAMPTZ, 'infinity'::TIMESTAMPTZ, TRY_CAST('soon' AS TIMESTAMPTZ);
SELECT id, z, z::VARCHAR, z::DATE, z::TIMESTAMP, dt::TIMESTAMPTZ, z + INTERVAL 1 MONTH, z - INTERVAL '36 hours', date_trunc('week', z), time_bucket(INTERVAL 5 HOUR, z), hour(z), epoch(z), epoch_ms(z), strftime(z, '%c %z %Z') FROM (SELECT *, ts::TIMESTAMPTZ AS z FROM mid WHERE year(dt) > 1900);
SELECT id, z > dt, z = ts, z >= '2024-02-10 23:30:00-06:00', coalesce(z, dt), greatest(z, ts), z IN ('2024-01-25 01:00:00+01', '2024-02-29 00:00:00+00') FROM (SELECT *, ts::TIMESTAMPTZ AS z FROM mid WHERE year(dt) > 1900);
SELECT g, min(ts::TIMESTAMPTZ), median(ts::TIMESTAMPTZ), count(DISTINCT ts::TIMESTAMPTZ) FROM mid GROUP BY g;
SELECT ts FROM few UNION SELECT ts::TIMESTAMPTZ FROM mid;
SELECT * FROM generate_series(TIMESTAMPTZ '2026-01-01 00:00:00+01', TIMESTAMPTZ '2026-01-03 00:00:00+00', INTERVAL 1 DAY);
SELECT id, ts AT TIME ZONE 'Europe/Oslo', ts::TIMESTAMPTZ AT TIME ZONE 'america/new_york', mid.ts AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Kolkata' + INTERVAL 1 HOUR, timezone('Australia/Sydney', ts), (ts AT TIME ZONE 'Asia/Tokyo')::DATE FROM mid;
SELECT id, (DATE '2025-10-26' + to_minutes(id)) AT TIME ZONE 'Europe/Oslo', (DATE '2025-03-30' + to_minutes(id)) AT TIME ZONE 'Europe/Oslo' FROM mid;
SELECT '2025-03-30 02:30:00+01'::TIMESTAMPTZ AT TIME ZONE 'Asia/Tokyo', TIMESTAMP '2025-03-30 02:30:00' AT TIME ZONE ('Asia/' || 'Tokyo'), TIMESTAMPTZ '2025-03-30' AT TIME ZONE upper('utc');
SELECT DATE '2025-03-30' AT TIME ZONE 'Europe/Oslo';
SELECT strptime('05/01/2026 23:30 -0600', '%d/%m/%Y %H:%M %z'), strptime('2026 123456789', '%Y %n'), to_timestamp(1.5), typeof(localtimestamp);
-- same as SELECT TIMESTAMP '2026-01-02 05:30:00', TIME '05:30:00', 1767331800::BIGINT, TIMESTAMP '2026-01-02 14:30:00', TIMESTAMP '2026-01-02 05:30:00' FROM range(7)
SELECT v::TIMESTAMPTZ::TIMESTAMP, v::TIMESTAMPTZ::TIMESTAMP::TIME, unix_timestamp(v), from_utc_timestamp(v, 'Asia/Tokyo'), to_timestamp(v) FROM (VALUES ('2026-01-01 23:30-06:00'), ('2026-01-01T23:30:00-06'), ('2026-01-01 23:30:00.000 -0600'), ('2026-01-02 11:00:00 GMT+5:30'), ('2026-01-02t05:30:00z'), ('2026-01-01 23:30:00 -0600 CST'), ('2026-01-01T23:30-06:00[America/Chicago]')) texts(v);
SELECT id, n, n::VARCHAR, n::DATE, epoch_ns(n), nanosecond(n), year(n), date_trunc('second', n), strftime(n, '%S.%n') FROM (SELECT id, make_timestamp_ns(1767225600000000000 + i * 7) AS n FROM mid);
SELECT n, count(*), arg_max(id, id), rank() OVER (ORDER BY n DESC) FROM (SELECT id, make_timestamp_ns(i::BIGINT) AS n FROM big) WHERE n > '1969-12-31 23:59:59.999999500' GROUP BY n;
SELECT id, ts::TIMESTAMP_NS, ts::TIMESTAMP_NS = ts, ts::TIMESTAMP_NS > dt, 'infinity'::TIMESTAMP_NS FROM mid WHERE year(dt) BETWEEN 1900 AND 2200;
SELECT date_part('day', INTERVAL '1.5 day'), date_part('hour', INTERVAL '1.5 day'), INTERVAL '1.5 weeks'::VARCHAR, INTERVAL '-2.25 days'::VARCHAR, INTERVAL '1 day 36 hours' > INTERVAL '2 days' longer, '0500-03-01 (bc)'::DATE, TRY_CAST('08:15:' AS TIME);
SELECT TRY_CAST('2024-01-01 10:00:00 Europe/Oslo' AS DATE);
SELECT s::TIMESTAMP, TRY_CAST(s AS TIMESTAMP), s::TIMESTAMP(3)::VARCHAR, s::TIMESTAMP_NS, s::TIME, TIME '23:30:00+02', TIMESTAMP '2026-01-31T23:30:00+01', ts = s, ts IN ('2026-01-31 23:30:00-06:00'), ([s]::TIMESTAMP[])[1] FROM (VALUES ('2026-01-31 23:30:00-06:00', TIMESTAMP '2026-01-31 23:30:00')) v(s, ts);
SELECT d = s, d = '2026-01-31 10:00', d >= '2026-01-31 10:00:00', d IN ('2026-01-31 10:00:00'), d BETWEEN '2026-01-31 10:00:00' AND '2026-02-02', greatest(d, '2026-01-31 10:00:00'), nullif(d, '2026-01-31 10:00:00'), d >= '2026-01-31 11:30 PM', d = '2026-01-31T12' FROM (VALUES ('2026-01-31 23:30:00-06:00', DATE '2026-01-31')) v(s, d);
SELECT s::TIMESTAMP, TRY_CAST(s AS TIMESTAMPTZ)::VARCHAR, TRY_CAST(s AS TIME), s[12:]::INTERVAL::VARCHAR, s::TIMESTAMP_NS, '00:00:00.0000001'::TIME, INTERVAL '0.0000001 seconds'::VARCHAR FROM (VALUES ('2026-01-31 08:00:00.123456789'), ('1960-01-01 00:00:00.9999999999')) v(s);
SELECT month(d), dayname(d), last_day(d), epoch(t), (d + 1)::VARCHAR, (t - INTERVAL 1 MONTH)::VARCHAR, t + NULL::INTERVAL, date_trunc('week', t)::VARCHAR, time_bucket(INTERVAL 2 DAY, d)::VARCHAR, date_diff('day', DATE '2020-01-01', d), date_sub('hour', t, t), strftime(d, '%Y') FROM (SELECT d, d::TIMESTAMP t FROM (VALUES (DATE 'infinity'), (DATE '-infinity'), (DATE '2026-01-31'), (NULL)) v(d));
SELECT d BETWEEN '2026-01-31 10:00:00' AND t, '2026-01-31 10:00:00' BETWEEN t - INTERVAL 9 DAY AND d, d IN ('2026-01-31 10:00:00', t) FROM (VALUES (DATE '2026-01-31', TIMESTAMP '2026-02-05')) v(d, t);
-- same as SELECT TIMESTAMP '2026-02-01 05:30:00'
SELECT timestamp('2026-01-31 23:30:00-06:00');
