# A hot `string_agg` beside another aggregate kills a small worker

- **Harm:** never ends
- **Found by:** an independent tester (a model), answers
- **Test:** `bench/known_issues/cases/hot-string-agg-exhausts-heap.py`
- **Open:** the suggested fix did not mend it

## How it showed

`avg` beside a `string_agg` of 8 MB killed a worker of 384 MB.

## Cause

Not confirmed. Probably the copies of the hot group's state that spilling makes, which nothing reserves.

## Fix

None. Sorting a group's values as plain numbers, with no boxes, made no difference. Foreseeing the growth of
its text made it worse: `string_agg` alone then killed the worker in two runs of three. Both were dropped.
