# A worker that was slow over an order was given up

- **Harm:** a job waits or fails for no fault of its own
- **Found by:** the project's own tests, as a known issue of 0.4.0
- **Test:** `SlowOrdersTest`

## How it showed

A cold worker with one core took 3 s over its first orders, and its tasks were run again.

## Cause

One thread obeyed orders, answered pings and wrote to the link.

## Fix

Orders have their own thread. While one waits, the link gives a sign of life twice a second, for 30 s at most, so a worker that is stuck is still given up. Each order costs a hand-over between threads.
