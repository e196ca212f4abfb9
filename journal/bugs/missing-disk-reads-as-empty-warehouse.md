# A leader without the warehouse's disk saw an empty warehouse

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** With the marked disk unmounted, `DROP TABLE IF EXISTS` succeeded and dropped nothing, so the script's later insert doubled the rows.
A `CREATE TABLE` wrote below the bare mount point, and was gone when the disk came back. `SHOW TABLES` was empty.

**Cause.** A call held the disks of the places that it was given. A lookup of a name learns its places as it goes, and held none. Nor did a change of the catalog.

**Fix.** The warehouse and all statements reach the store through `StoreOnDisks`, which holds the disk of each call's URL.
Holding the warehouse for a whole bind was simpler, but would refuse `SELECT 1`, and miss a disk that is mounted at one schema's folder.

**Cost.** Each call of a local warehouse reads the table of mounts three more times. A bucket's costs nothing.

**Test.** `LateMountTest.aBareMountPointIsNoEmptyWarehouse`.
