-- The clicks, visits, users and pages of shop-jobs.sql, in that order.
SELECT i AS click_id,
       (CASE WHEN h % 8 = 0 THEN 0 ELSE h % 100003 END) * 982451653 + 7 AS visit_id,
       (h % 499)::INTEGER AS page_id,
       DATE '2020-03-01' + (h % 59)::INTEGER AS click_day,
       TIMESTAMP '2020-03-01' + INTERVAL 1 SECOND * (h % 4999999) AS clicked_at,
       CASE h % 5 WHEN 0 THEN 'view' WHEN 1 THEN 'search' WHEN 2 THEN 'basket' WHEN 3 THEN 'pay' ELSE 'leave' END AS action,
       CASE WHEN h % 29 > 0 THEN (h % 39989)::INTEGER END AS millis,
       (h % 89989 * 0.01)::DECIMAL(12, 2) AS price,
       h % 99991 / 8 AS score
FROM (SELECT range AS i, (range * range + 12345) * 48271 % 2147483647 AS h FROM range(600000)) t;

SELECT i * 982451653 + 7 AS visit_id,
       'v-' || (i * 982451653 + 7) || '-web' AS token,
       (h % 19997)::INTEGER AS user_id,
       DATE '2020-03-01' + (i // 2000)::INTEGER AS visit_day,
       CASE WHEN h % 9 > 0 THEN 'campaign ' || h % 41 END AS campaign,
       (h % 89989 * 0.01)::DECIMAL(12, 2) AS spent,
       'https://search.example/results?for=' || md5((h % 8999)::VARCHAR) AS came_from
FROM (SELECT range AS i, (range * range + 12345) * 48271 % 2147483647 AS h FROM range(100000)) t;

SELECT range::INTEGER AS user_id, 'User ' || md5(range::VARCHAR) AS name, 'C' || range % 25 AS country
FROM range(20000);

SELECT range::INTEGER AS page_id, '/shop/' || range AS path, 'section ' || range % 12 AS section
FROM range(500);
