# A gateway's redirect was taken for success

- **Harm:** pool down
- **Found by:** an independent tester (a model), commits
- **Test:** `ClientTest.aRedirectIsNoSuccess`, `ClientTest.aGatewaysOwnPageIsNoSuccess`

## How it showed

`token revoke`, `drain` and `table drop` exited with 0 and did nothing.

## Cause

Any status below 400 counted as the answer.

## Fix

A redirect is an error that names its target. Any other reply must have status 200 and the shape of the route's answer. A header of our own would be surer, but a 0.2.0 pool sends none, and a gateway may drop it.
