# SQL clients got nested values rounded, or not at all

- **Harm:** wrong answer
- **Found by:** independent testers (models), testing reports and the design
- **Test:** `test_gateway.py`, `test_every_nested_value_arrives_whole`

## How it showed

A timestamp in an array lost its microseconds. A map by date, or an array of intervals, was refused.

## Cause

Results were printed by SQL's `to_json`, with its formats and refusals.

## Fix

`ClientJson` takes every key and leaf, and prints microseconds where there are any.
