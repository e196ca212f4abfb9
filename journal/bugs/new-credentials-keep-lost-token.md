# New credentials left the lost operator's token in force, and had none of their own

- **Harm:** pool down
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `JoiningTest.newCredentialsEndTheOperatorsTokenOfTheLostOnes`

## How it showed
The operator's token had once been replaced. After the manual's steps for lost credentials, the new `cluster.json` got 401, and
the lost one kept its rights.

## Cause
The logged digest overrode the first token of any credentials.

## Fix
`OperatorSet` and the settings name the credentials under which the token was set, and it counts only under those. The field is
new in `Stored` 2. A leader ties a token that 0.2.0 set to its own credentials as it takes over.

A `state` that only 0.2.0 has led names no credentials, so nothing can tell new ones from its own. The manual has one more step for it.
