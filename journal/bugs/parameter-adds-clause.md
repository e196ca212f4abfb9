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
`ParameterFlow` follows parameters through variables at submission. Where one is joined into the text, it must lie within a token or be whole values. Where it has passed through a function, it must be one word. One that passes through a table or a view is data, and is not followed.
The first try only searched the final text for each value. A tester passed that with `0 --`, and with `lower()`.
