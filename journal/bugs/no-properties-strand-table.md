# A rename left its table under neither name in a catalog that keeps no properties

- **Harm:** lost data, until an operator finds it
- **Found by:** an independent tester (a model), of the part "specs"
- **Test:** `CatalogTraitsTest.aRenameFindsItsTransitWithoutProperties`, `CatalogTraitsTest.noTableEntersATransitThatCouldNotBeFound`

## How it showed
After one lost reply, the rename failed with "no table", and the table lay in a hidden namespace.

## Cause
The next try knew its transit only by the namespace's properties. A refused list of namespaces also read as an empty one.

## Fix
A transit's name ends in digits of its job and table. No table enters one unless the namespaces can be listed. Other jobs still pass over such a transit, and leave it to its own.

## Not chosen
Refusing such a catalog: the specification allows it.
