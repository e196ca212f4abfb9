# An ended job's page stayed open after its token was revoked

- **Harm:** misleads
- **Found by:** an independent tester (a model), in a browser
- **Test:** `test_ui.py::test_an_ended_jobs_page_asks_for_a_login_once_the_token_is_revoked`

## How it showed

The page stayed, where the others show the login form.

## Cause

The page stopped calling the API once the job had ended.

## Fix

It still asks for the job's status, once a second.
