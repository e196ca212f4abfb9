# Without TLS, clients sent their token to whatever held the port

- **Harm:** a closed right stays open
- **Found by:** a reading of the manual (by a model)
- **Test:** `ClientTest.aStrangerOnThePortGetsNeitherTokenNorRequest`, `ClientTest.aStrangersHintDoesNotLeadToTls`,
  `ApiTest.aSealedTokenIsGoodForOneRequestToOneProcess`, `test_a_stranger_on_the_port_gets_neither_token_nor_request`

## How it showed

A listener on a stopped coordinator's loopback port got `Authorization: Bearer TOKEN` from every command, from the Python
client, and from a follower that checked a token for `/metrics`. Its own reply counted as the pool's.

## Cause

Only TLS told a client who listens.

## Fix

Over plain HTTP, the listener must first answer a challenge under the token's digest. The request then carries the token
sealed for that request and that process (`TokenSeal`). A hint from a plain listener is not followed to an `https` URL.
This costs one more round trip on loopback for each request.

| Option | Why not |
|---|---|
| A proof alone, and then the bearer token | The port can change hands between the two, and a stranger can relay the challenge to the leader |
| A proof that is bound to its connection | It breaks every tunnel and gateway, and `HttpURLConnection` does not say which connection it uses |
| A signature under the digest | The digests in the log would become credentials |
| A seal alone | A stranger would still get the request's body, and could forge its reply |

The first fix took an unproven 401 or redirect as final, so a stranger could stop clients of a healthy pool. An independent tester
(a model) found that. They now ask the other coordinators first.

A browser, `curl` and Prometheus still send bearer tokens, and need a certificate to be safe.
