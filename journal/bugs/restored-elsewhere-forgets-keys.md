# A state that is restored under another path forgets keys

- **Harm:** lost data; doubled rows
- **Found by:** an independent tester (a model), of trails
- **Test:** `TrailKnownIssuesTest.aKeyIsKnownWhereverTheStateIsRestored`, expected to fail
- **Open**

## How it showed

A backup was put back in another folder. A forgotten append, and scripts that changed only tables at paths, ran again under their keys. So they did in 0.4.0.

## Cause

A table keeps a digest of the key with the URL of `state`. And a local output's trail lies just outside the state's folder.

## Fix

None was tried. The pool's name from its credentials could take the URL's place, if the old digest is looked for too.
