# The browser tests' pool lost a port now and then

- **Harm:** misleads
- **Found by:** CI
- **Test:** `test_ui.py`

## How it showed

A coordinator did not start, as its address was in use, and all nine browser tests failed in their set-up.

## Cause

The pool asked the kernel for free ports, and closed them before its nodes started. Any connection could be given one meanwhile. Which did is not known.

## Fix

It takes ports below the range that the kernel hands out.
