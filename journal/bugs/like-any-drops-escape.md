# LIKE ANY dropped its ESCAPE

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `foreign.txt`, the lines with `LIKE ANY … ESCAPE`

## How it showed

`code LIKE ANY ('a!_b', 'zz') ESCAPE '!'` matched `a!xb`, and not `a_b`.

## Cause

The binder never looked at the third operand.

## Fix

Each pattern is tested with that escape.
