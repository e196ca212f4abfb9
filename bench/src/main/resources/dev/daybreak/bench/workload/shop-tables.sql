-- A web shop's tables, with the commonest types, some nulls and one hot key. {dir} is their folder.
-- The clicks are just enough for their jobs to share an exchange.
CREATE TEMP MACRO pick(i, salt, n) AS (hash(i, salt) % n)::BIGINT;
CREATE TEMP MACRO money(i, salt) AS (pick(i, salt, 90000) * 0.01)::DECIMAL(12, 2);
CREATE TEMP MACRO visit_key(v) AS v * 982451653 + 7;

COPY (
  SELECT i AS click_id,
         visit_key(CASE WHEN pick(i, 1, 8) = 0 THEN 0 ELSE pick(i, 2, 310000) END) AS visit_id,
         pick(i, 3, 500)::INTEGER AS page_id,
         DATE '2020-03-01' + pick(i, 4, 60)::INTEGER AS click_day,
         TIMESTAMP '2020-03-01' + to_seconds(pick(i, 5, 5000000)) AS clicked_at,
         ['view', 'search', 'basket', 'pay', 'leave'][1 + pick(i, 6, 5)] AS action,
         CASE WHEN pick(i, 7, 30) > 0 THEN pick(i, 8, 40000)::INTEGER END AS millis,
         money(i, 9) AS price,
         pick(i, 10, 100000) / 8 AS score
  FROM range(2200000) t(i)
) TO '{dir}/clicks' (FORMAT parquet, ROW_GROUP_SIZE 200000, ROW_GROUPS_PER_FILE 2);

COPY (
  SELECT visit_key(i) AS visit_id,
         'v-' || visit_key(i) || '-web' AS token,
         pick(i, 11, 40000)::INTEGER AS user_id,
         DATE '2020-03-01' + (i // 5000)::INTEGER AS visit_day,
         CASE WHEN pick(i, 12, 9) > 0 THEN 'campaign ' || pick(i, 13, 40) END AS campaign,
         money(i, 14) AS spent,
         'https://search.example/results?for=' || repeat('more+', 1 + pick(i, 16, 9)) || md5(pick(i, 17, 9000)::VARCHAR) AS came_from
  FROM range(300000) t(i)
) TO '{dir}/visits' (FORMAT parquet, COMPRESSION zstd, ROW_GROUP_SIZE 100000, ROW_GROUPS_PER_FILE 2);

COPY (
  SELECT i::INTEGER AS user_id, 'User ' || md5(i::VARCHAR) AS name, 'C' || pick(i, 15, 25) AS country
  FROM range(40000) t(i)
) TO '{dir}/users' (FORMAT parquet, ROW_GROUPS_PER_FILE 1);

COPY (
  SELECT i::INTEGER AS page_id, '/shop/' || i AS path, 'section ' || i % 12 AS section FROM range(500) t(i)
) TO '{dir}/pages' (FORMAT csv, FILE_SIZE_BYTES '1GB');
