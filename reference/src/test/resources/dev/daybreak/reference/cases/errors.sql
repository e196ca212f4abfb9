-- fails OVERFLOW
SELECT id FROM few WHERE 2147483647 + 1 > id;
-- fails OVERFLOW
SELECT huge + 1 FROM big;
-- fails OVERFLOW
SELECT abs(huge) FROM big;
-- fails OVERFLOW
SELECT g * 20000 FROM big;
-- fails OVERFLOW
SELECT wide * wide FROM big;
-- fails BAD_CAST
SELECT s::INTEGER FROM big;
-- fails BAD_CAST
SELECT DATE '2023-02-29';
-- fails INVALID_ARGUMENT
SELECT (SELECT i FROM mid b WHERE b.k = a.k) FROM big a;
-- fails INVALID_ARGUMENT
SELECT sqrt(x) FROM big;
-- fails TYPE_MISMATCH
SELECT i < s FROM few;
-- fails TYPE_MISMATCH
SELECT i, k FROM few UNION SELECT i FROM few;
-- fails UNKNOWN_NAME
SELECT g, (SELECT count(*) FROM few b WHERE b.i = a.i) FROM mid a GROUP BY g;
-- same as SELECT id FROM few WHERE id IN (1, 2)
SELECT id FROM few WHERE (id = 1 AND id::INTEGER + 2147483645 > 0) OR (id = 2 AND id::INTEGER + 2147483645 > 0);
-- fails BAD_CAST
SELECT ts - '2024-01-01' FROM few;
-- fails TYPE_MISMATCH
SELECT year(ts::TIME) FROM few;
-- fails TYPE_MISMATCH
SELECT week(ts - dt) FROM few;
-- fails SYNTAX_ERROR
SELECT string_agg(DISTINCT s, ',' ORDER BY id) FROM few;
-- fails SYNTAX_ERROR
WITH t AS (SELECT 1 AS a), t AS (SELECT 2 AS a) SELECT * FROM t;
