# A gateway's page in JSON was taken for a catalog's empty list

- **Harm:** a wrong answer
- **Found by:** an independent tester (a model), with the promises
- **Test:** `CatalogRepliesTest.aPageInJsonIsNoResult`, `norIsItTheCatalogsSettings`

## How it showed
One request was answered with 200 and `{"status":"maintenance"}`. `SHOW TABLES` and `SHOW SCHEMAS` succeeded without the names, and a
table in another letter case was not found. A page in HTML did no harm.

## Cause
The library makes six kinds of reply of any JSON object, with empty lists for what is missing. One is the catalog's settings, so such
a page would also have hidden its views and its prefix until the next sign-in.

## Fix
Those replies count only if they have a field of their own kind, or no field at all. Any other is a lost one.
Asking for the list's own field was not chosen: the specification lets a catalog leave it out. So a page that is just `{}` still
passes for an empty list, and nothing can tell them apart.

It costs a second parse of those small replies.
