-- A column's value is null, one of its awkward values, or a random one.
CREATE MACRO r(id, salt, n) AS (hash(id * 1000 + salt) % n::UBIGINT)::BIGINT;
CREATE MACRO mix(id, salt, awkward, random) AS CASE
  WHEN r(id, salt, 10) = 0 THEN NULL
  WHEN r(id, salt, 10) < 6 THEN awkward[1 + r(id, salt + 100, len(awkward))]
  ELSE random::VARCHAR END;
CREATE MACRO a_int(id, salt) AS mix(id, salt,
  ['0', '1', '-1', '2', '25', '-35', '2147483647', '-2147483647'], r(id, salt + 200, 2000) - 1000)::INTEGER;
CREATE MACRO a_big(id, salt) AS mix(id, salt,
  ['0', '1', '-1', '7', '9223372036854775807', '-9223372036854775807', '4294967296', '1000000000000000000'],
  r(id, salt + 200, 20000000000) - 10000000000)::BIGINT;
CREATE MACRO a_dec(id, salt) AS mix(id, salt,
  ['0', '0.5', '-0.5', '2.5', '-0.05', '1', '9999999999.99', '-9999999999.99'],
  (r(id, salt + 200, 200000) - 100000) * 0.01)::DECIMAL(12, 2);
CREATE MACRO a_wide(id, salt) AS mix(id, salt,
  ['0', '0.5', '-1', '922337203685477.5807', '922337203685477.5808', '-922337203685477.5809',
   '1844674407370955.1616', '-12345678901234567890123.4567', '9999999999999999999999999999999999.9999',
   '-9999999999999999999999999999999999.9999'], (r(id, salt + 200, 2000000000) - 1000000000) * 0.0001)::DECIMAL(38, 4);
CREATE MACRO a_dbl(id, salt) AS mix(id, salt,
  ['0', '1', '-1', '0.5', '2.5', '-3.5', '0.125', '1e300', '-1e-300', 'nan', 'inf', '-inf', '1e15', '1e16',
   '0.0001', '0.00001234', '123456789.125', '9.3e18'], (r(id, salt + 200, 2000000) - 1000000) / 1237)::DOUBLE;
CREATE MACRO a_str(id, salt) AS mix(id, salt,
  ['', 'a', 'ab', 'b', ' a b ', 'a,b,,c', ',', 'aaa', 'Straße', 'añob', '日本語', '😀a😀', '%', 'a%', '_b', '%a_%b',
   'ABC', 'hello world, hello again and again'], substr(md5(id::VARCHAR), 1, r(id, salt + 200, 20)));
CREATE MACRO a_day(id, salt) AS mix(id, salt,
  ['1970-01-01', '1969-12-31', '2000-02-29', '2000-12-31', '2021-01-03', '2024-12-30', '2023-01-31', '1900-03-01',
   '0001-01-01', '9999-12-31'], DATE '1950-01-01' + r(id, salt + 200, 40000)::INTEGER)::DATE;
CREATE MACRO a_stamp(id, salt) AS a_day(id, salt) + to_microseconds(
  mix(id, salt + 50, ['0', '43200000000', '86399999999', '1500000'], r(id, salt + 300, 86400000000))::BIGINT);
CREATE MACRO bitwise_and(a, b) AS a & b;
CREATE MACRO bitwise_or(a, b) AS a | b;
CREATE TABLE t AS SELECT id,
  a_int(id, 1) AS i, a_int(id, 2) AS j, a_big(id, 3) AS b, a_big(id, 4) AS c, a_dec(id, 5) AS d, a_dec(id, 6) AS e,
  a_wide(id, 7) AS w, a_wide(id, 8) AS v, a_dbl(id, 9) AS x, a_dbl(id, 10) AS y,
  TRY_CAST(a_dbl(id, 11) AS FLOAT) AS f, TRY_CAST(a_dbl(id, 12) AS FLOAT) AS g,
  a_str(id, 13) AS s, a_str(id, 14) AS u, a_day(id, 15) AS d1, a_day(id, 16) AS d2, a_stamp(id, 17) AS t1, a_stamp(id, 18) AS t2,
  a_int(id, 19) > 0 AS p, a_int(id, 20) > 0 AS q, nullif(r(id, 21, 16) - 7, 8)::INTEGER AS n, (r(id, 22, 13) - 6)::INTEGER AS m,
  mix(id, 23, ['', '12', ' -7 ', '+3', '2.5', '-2.5', '.5', '5.', '1e2', '1E-2', '1e', '0x1F', '1_000', '1__0', '007', 'x', '1 2',
    '2147483648', '9223372036854775807', '9223372036854775808', '-9223372036854775808', '99999999999999999999',
    '0.1234567890123456789012', '1e400', 'NaN', '-Infinity', 'true', 'F', '1d', '-', '.'], a_dec(id, 24)) AS number,
  mix(id, 25, ['', '2020-1-2', '2020/01/02', '2020-02-30', '2020-01-02T03:04:05Z', '2020-01-02 03:04',
    '2020-01-02 03:04:05.1234567', ' 2020-01-02', '2020-01', '12:30:00', '2020-13-01', '0044-03-15 (BC)'], a_stamp(id, 26)) AS moment
FROM range(600) r(id);
