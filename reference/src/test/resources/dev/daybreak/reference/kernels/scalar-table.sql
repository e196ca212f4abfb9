-- A column's value is null, one of its awkward values, or a random one.
CREATE MACRO r(id, salt, n) AS (hash(id * 1000 + salt) % n::UBIGINT)::BIGINT;
CREATE MACRO mix(id, salt, awkward, random) AS CASE
  WHEN r(id, salt, 10) = 0 THEN NULL
  WHEN r(id, salt, 10) < 6 THEN awkward[1 + r(id, salt + 100, len(awkward))]
  ELSE random::VARCHAR END;
CREATE MACRO int(id, salt) AS mix(id, salt,
  ['0', '1', '-1', '2', '25', '-35', '2147483647', '-2147483647'], r(id, salt + 200, 2000) - 1000)::INTEGER;
CREATE MACRO big(id, salt) AS mix(id, salt,
  ['0', '1', '-1', '7', '9223372036854775807', '-9223372036854775807', '4294967296', '1000000000000000000'],
  r(id, salt + 200, 20000000000) - 10000000000)::BIGINT;
CREATE MACRO dec(id, salt) AS mix(id, salt,
  ['0', '0.5', '-0.5', '2.5', '-0.05', '1', '9999999999.99', '-9999999999.99'],
  (r(id, salt + 200, 200000) - 100000) * 0.01)::DECIMAL(12, 2);
CREATE MACRO wide(id, salt) AS mix(id, salt,
  ['0', '0.5', '-1', '922337203685477.5807', '922337203685477.5808', '-922337203685477.5809',
   '1844674407370955.1616', '-12345678901234567890123.4567', '9999999999999999999999999999999999.9999',
   '-9999999999999999999999999999999999.9999'], (r(id, salt + 200, 2000000000) - 1000000000) * 0.0001)::DECIMAL(38, 4);
CREATE MACRO dbl(id, salt) AS mix(id, salt,
  ['0', '1', '-1', '0.5', '2.5', '-3.5', '0.125', '1e300', '-1e-300', 'nan', 'inf', '-inf', '1e15', '1e16',
   '0.0001', '0.00001234', '123456789.125', '9.3e18'], (r(id, salt + 200, 2000000) - 1000000) / 1237)::DOUBLE;
CREATE MACRO str(id, salt) AS mix(id, salt,
  ['', 'a', 'ab', 'b', ' a b ', 'a,b,,c', ',', 'aaa', 'Straße', 'añob', '日本語', '😀a😀', '%', 'a%', '_b', '%a_%b',
   'ABC', 'hello world, hello again and again'], substr(md5(id::VARCHAR), 1, r(id, salt + 200, 20)));
CREATE MACRO day(id, salt) AS mix(id, salt,
  ['1970-01-01', '1969-12-31', '2000-02-29', '2000-12-31', '2021-01-03', '2024-12-30', '2023-01-31', '1900-03-01',
   '0001-01-01', '9999-12-31'], DATE '1950-01-01' + r(id, salt + 200, 40000)::INTEGER)::DATE;
CREATE MACRO stamp(id, salt) AS day(id, salt) + to_microseconds(
  mix(id, salt + 50, ['0', '43200000000', '86399999999', '1500000'], r(id, salt + 300, 86400000000))::BIGINT);
CREATE TABLE t AS SELECT id,
  int(id, 1) AS i, int(id, 2) AS j, big(id, 3) AS b, big(id, 4) AS c, dec(id, 5) AS d, dec(id, 6) AS e,
  wide(id, 7) AS w, wide(id, 8) AS v, dbl(id, 9) AS x, dbl(id, 10) AS y,
  TRY_CAST(dbl(id, 11) AS FLOAT) AS f, TRY_CAST(dbl(id, 12) AS FLOAT) AS g,
  str(id, 13) AS s, str(id, 14) AS u, day(id, 15) AS d1, day(id, 16) AS d2, stamp(id, 17) AS t1, stamp(id, 18) AS t2,
  int(id, 19) > 0 AS p, int(id, 20) > 0 AS q, nullif(r(id, 21, 16) - 7, 8)::INTEGER AS n, (r(id, 22, 13) - 6)::INTEGER AS m,
  mix(id, 23, ['', '12', ' -7 ', '+3', '2.5', '-2.5', '.5', '5.', '1e2', '1E-2', '1e', '0x1F', '1_000', '1__0', '007', 'x', '1 2',
    '2147483648', '9223372036854775807', '9223372036854775808', '-9223372036854775808', '99999999999999999999',
    '0.1234567890123456789012', '1e400', 'NaN', '-Infinity', 'true', 'F', '1d', '-', '.'], dec(id, 24)) AS number,
  mix(id, 25, ['', '2020-1-2', '2020/01/02', '2020-02-30', '2020-01-02T03:04:05Z', '2020-01-02 03:04', '2020-01-02 25:00:00',
    '2020-01-02 03:04:05.1234567', ' 2020-01-02 ', '2020-01', '12:30:00', '2020-13-01', '0044-03-15 (BC)'], stamp(id, 26)) AS moment
FROM range(600) r(id);
