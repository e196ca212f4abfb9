# Descriptions showed more than was granted

- **Harm:** security
- **Found by:** an independent tester (a model), testing the guards between teams
- **Test:** `test_guards.py`, `test_a_schema_without_a_folder_is_described_only_to_its_users` and `test_a_views_columns_show_none_of_its_text_to_a_writer`

## How it showed

Any team read the properties of a schema with no location. A team that could only write a view saw its expressions as columns' names.

## Cause

Only a folder, and only a view's text, were checked.

## Fix

Such a schema is described to teams that have a right to something in it. Without the right to read a view, columns that are named by expressions are numbered, and its properties left out.
