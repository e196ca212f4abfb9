# A parameter added a clause

- **Harm:** lost data, security
- **Found by:** an independent tester (a model), of access
- **Test:** `AcceptedClausesTest.aParameterAddsNoClause`

## How it showed
`EXECUTE IMMEDIATE 'DELETE … WHERE id = ${p}'` deleted every row for `0 OR true`. So did a `SET` with a comment. `SET VAR(x) = …` was not filled in.

## Cause
Parameters were filled before the inner text was parsed, and a setting was told by a pattern over raw text.

## Fix
The reader and the filler tell a setting by the same tokens. A parameter in the inner text is judged where it lands there.
A variable's value does not record where its parts came from. Carrying that through expressions would touch every kernel, so the text is refused if it spells a parameter's value across tokens.
