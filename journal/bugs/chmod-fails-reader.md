# A `chmod` or a hard link of a local input fails its readers

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of the manual
- **Test:** `CatalogKnownIssuesTest.aHardLinkLeavesAPinnedFileAsItWas`, expected to fail
- **Open:** only its message is mended, which said that the file had been replaced

A local pin has the time of the last change of status. These two histories leave the same `stat`:

1. `chmod 640 a.csv`.
2. `cp -p b.csv a.csv`, where `b.csv` has the mode 640, the same size and time, and other bytes.

The first job should succeed, and the second must fail or keep its old answer. Each way out was weighed, and none was built:

| Way | Why not |
|---|---|
| Leave the time out, or excuse it if the mode, owner or links changed too | The second job mixes two files |
| Pin again and start over | The second job answers from bytes that it did not pin |
| Pin a digest of the bytes | The leader would read all of every input before its job starts |
| Pin by a link or a clone | A link sees the new bytes too. A clone needs a right to write there, and ext4 has none |

A link has such a pair too: `ln a.csv backup`, and `cp -p b.csv a.csv` followed by that `ln`. Both were run. Each kept the inode, its generation, the size, blocks, mode, and the times of birth and modification, and added one link.
