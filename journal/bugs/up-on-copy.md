# `up` on a copied or renamed folder used the original's state and credentials

- **Harm:** lost data
- **Found by:** an independent tester (a model), leads
- **Test:** `OperatingTest.aCopyOfAFolderTouchesNeitherTheOriginalsNodesNorItsFiles`

## How it showed
A backup was started, and kept its witness in the original's folder. Once that was deleted its jobs were gone, and a key appended
twice.

## Cause
`up` wrote absolute paths into `pool.json`, and never compared them with `--dir`.

## Fix
`cluster.json` says where the nodes' folders were. `up` moves the paths of the state and the credentials from there to `--dir`,
and denies jobs the new places too. Relative paths were rejected: `denied` must be absolute, and older folders have absolute ones
anyway. A folder that was moved while it ran is refused. So is one whose ports are taken, since a copy's workers would displace
the original's.
