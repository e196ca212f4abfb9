-- Four tables of one shape, with nulls, extremes and skew. DuckDB's SQL; {seed} picks the values,
-- and the big table has {more} rows beyond its 3,000.
CREATE MACRO pick(row_id, salt, n) AS (hash(row_id * 64 + salt + ({seed}::BIGINT << 32)) % n::UBIGINT)::BIGINT;
CREATE MACRO one_of(row_id, salt, choices) AS choices[1 + pick(row_id, salt, len(choices))];
CREATE MACRO mostly(row_id, salt, value) AS CASE WHEN pick(row_id, salt + 32, 8) > 0 THEN value END;

CREATE MACRO sample_rows(first_row, last_row) AS TABLE
SELECT (r % 10000)::INTEGER AS id,
       -- Two fifths of the rows have one key.
       mostly(r, 1, CASE WHEN pick(r, 2, 5) < 2 THEN 7 ELSE pick(r, 1, 40) END)::INTEGER AS k,
       mostly(r, 3, pick(r, 3, 7) - 2)::SMALLINT AS g,
       mostly(r, 4, pick(r, 4, 2001 + {more}) - 1000)::INTEGER AS i,
       mostly(r, 5, one_of(r, 5, [0, 1, -1, 7, 2147483647, -2147483648, 4294967296,
                                  9223372036854775807, -9223372036854775808]))::BIGINT AS huge,
       mostly(r, 6, (pick(r, 6, 4001) - 1000) * 0.25)::DECIMAL(9, 2) AS d,
       mostly(r, 7, one_of(r, 7, ['0', '7', '-0.0005', '1.5', '-2.5', '922337203685477.5808',
                                  '99999999999999999999999.9999', '-12345678901234567890.1234']))::DECIMAL(27, 4) AS wide,
       -- Sums of these are exact, in any order.
       mostly(r, 8, (pick(r, 8, 801) - 400) / 8)::DOUBLE AS x,
       mostly(r, 9, one_of(r, 9, ['0', '7', '-1.5', '0.25', 'nan', 'inf', '-inf', '1024']))::DOUBLE AS odd,
       mostly(r, 10, pick(r, 10, 41) / 4 - 5)::FLOAT AS f,
       mostly(r, 11, one_of(r, 11, ['', ' ', 'a', 'A', 'ab', 'abc', ' a b ', 'a%c', 'a_c', 'it''s', '7', '-12',
                                    'Zürich', '日本語', '😀x', 'a,b,,c', 'a rather long string, of more than 32 bytes'])) AS s,
       mostly(r, 12, 'key-' || pick(r, 12, 500 + {more})) AS code,
       mostly(r, 13, CASE WHEN pick(r, 14, 10) = 0
                          THEN one_of(r, 13, ['1000-01-01', '1969-12-31', '2000-02-29', '2021-01-03', '9000-12-31'])::DATE
                          ELSE DATE '2024-01-25' + pick(r, 13, 70)::INTEGER END) AS dt,
       mostly(r, 15, CASE WHEN pick(r, 16, 10) = 0
                          THEN one_of(r, 15, ['1969-12-31 23:59:59.999999', '2024-02-29', '1900-03-01 12:00:00.5'])::TIMESTAMP
                          ELSE TIMESTAMP '2024-01-25' + to_minutes(pick(r, 15, 200) * 517) END) AS ts,
       mostly(r, 17, pick(r, 17, 3) = 0) AS b
FROM range(first_row, last_row) numbers(r);

COPY (FROM sample_rows(0, 2500) UNION ALL FROM sample_rows(30000, 30000 + {more})) TO '{folder}/big/1.parquet' (ROW_GROUP_SIZE 2048);
COPY (FROM sample_rows(2500, 2900)) TO '{folder}/big/2.parquet';
COPY (FROM sample_rows(2900, 3000)) TO '{folder}/big/3.parquet';
COPY (FROM sample_rows(10000, 10070)) TO '{folder}/mid/1.parquet';
COPY (FROM sample_rows(10070, 10120)) TO '{folder}/mid/2.parquet';
COPY (FROM sample_rows(20000, 20009)) TO '{folder}/few/1.parquet';
COPY (FROM sample_rows(0, 0)) TO '{folder}/zero/1.parquet';
