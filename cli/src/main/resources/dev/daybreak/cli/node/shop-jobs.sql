-- Between them, these use each common operator on each common type.
SELECT section, action, count(*) AS n, sum(price) AS total, avg(millis) AS slow, sum(score) AS score
FROM clicks JOIN pages USING (page_id)
WHERE price >= 1.5 AND click_day >= DATE '2020-03-03'
GROUP BY section, action;

SELECT token, country, n, total, last_at
FROM (SELECT visit_id, count(*) AS n, sum(price) AS total, max(clicked_at) AS last_at
      FROM clicks WHERE price > 3 GROUP BY visit_id) c
JOIN visits USING (visit_id) JOIN users USING (user_id);

SELECT user_id, page_id, count(*) AS n, min(millis) AS fastest,
       sum(CASE WHEN action = 'pay' THEN price * 2 - spent ELSE 0 END) AS paid
FROM clicks JOIN visits USING (visit_id)
WHERE action <> 'leave'
GROUP BY user_id, page_id;

SELECT campaign, count(DISTINCT page_id) AS pages, count(DISTINCT c.visit_id) AS visits
FROM clicks c LEFT JOIN visits v ON c.visit_id = v.visit_id
GROUP BY campaign ORDER BY visits DESC;

SELECT user_id, max(pages) AS most, sum(millis) AS millis
FROM (SELECT visit_id, count(DISTINCT page_id) AS pages, sum(millis) AS millis
      FROM clicks WHERE price >= 40 GROUP BY visit_id) c
JOIN visits USING (visit_id)
WHERE visit_day >= DATE '2020-03-02' AND spent > 30
GROUP BY user_id;

SELECT page_id, count(gap) AS n, max(gap) AS longest, sum(gap) AS total
FROM (SELECT page_id, click_id - lag(click_id) OVER (PARTITION BY visit_id ORDER BY clicked_at, click_id) AS gap
      FROM clicks) c
GROUP BY page_id;

SELECT visit_id, action, click_day, millis
FROM clicks
QUALIFY row_number() OVER (PARTITION BY visit_id ORDER BY clicked_at DESC, click_id) = 1;

SELECT token, spent, sum(spent) OVER (PARTITION BY user_id ORDER BY visit_day) AS so_far,
       rank() OVER (PARTITION BY campaign ORDER BY spent DESC) AS place
FROM visits;

SELECT token, coalesce(campaign, 'none') AS campaign
FROM visits v
WHERE NOT EXISTS (SELECT 1 FROM clicks c WHERE c.visit_id = v.visit_id AND action IN ('pay', 'basket'))
  AND user_id IN (SELECT user_id FROM users WHERE name LIKE '%a%' OR substr(country, 2) = '7');

SELECT year(day) AS y, month(day) AS m, visit_id % 1000 AS part, sum(amount) AS balance
FROM (SELECT visit_id, click_day AS day, price AS amount FROM clicks WHERE score BETWEEN 10 AND 9000
      UNION ALL SELECT visit_id, visit_day, -spent FROM visits) t
GROUP BY ALL HAVING sum(amount) > 0 ORDER BY balance DESC LIMIT 100;

SELECT user_id, max(a.came_from) AS came_from, count(*) AS n
FROM visits a JOIN (SELECT came_from, md5(token) AS digest FROM visits) b ON a.came_from = b.came_from AND md5(a.token) = digest
GROUP BY user_id;
