# One long text killed a worker

- **Harm:** a worker dies
- **Found by:** an independent tester (a model), in 0.5.0
- **Test:** `SmallHeapTest`

## How it showed

`get_json_object(x, '$.a[*]')` or `find_in_set` over a text of 5 MB ended a worker of 256m with `OutOfMemoryError`.

## Cause

Each kept a Java string for every element, uncounted. So did `json_array_length`, and the skipping of the rest of an array.

## Fix

They stream. `json_object_keys`, whose result is such a list, asks for room.
