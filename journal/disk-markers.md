# The operator marks disks

## The problem

A node cannot tell a bare mount point from an empty folder. Up to 0.3.0 the pool noted in `state` what it saw: inodes, times of birth,
the depth and layers of mounts, and the types of file systems. A thread watched for new mounts. Eight cases stayed open, and no
further sign could close them: [pairs of them](bugs/stray-file-passes-for-empty-disk.md) gave the pool the same sightings and needed opposite answers.

## The rule

`daybreak disk mark` writes a random id on the disk. The expected id is kept off that disk: in `pool.json` for an allowed folder, and beside the mount point for a
disk inside one. The leader compares them before and after each use, and holds the marker open in between. Nodes write neither, so the order in which they start means nothing.

| Option | Why not |
|---|---|
| Markers that the pool writes | They land on bare mount points too |
| A marker with no expected id, or with its own path in it | It needs no change to `pool.json`, but a test export passes for the real one |
| All expected ids in `pool.json` | A path does not follow a rename, which gave [10 of 17 rows](bugs/unmounted-then-renamed-disk.md). Each new disk would need a restart |
| A coordinator that exits until its folders are marked | It would also stop the jobs that use only buckets |
| Markers on every mount under `/` | A first job would fail wherever `/home` or `/tmp` is a mount, and only root could mend that |
| Ignoring the old notes | A disk that is unmounted during the upgrade gets no marker, and would be left out of its table. So their mount points are still read, and only ever refuse |

These were weighed, and not built.

## What it costs

- Each pool with allowed folders takes one upgrade step. A disk that nobody can write to, or a single mounted file, cannot be marked.
- Where only `/` allows it, a job may name a path on an unmarked disk. At first that path was used as it stood, and a trial lost a succeeded append below the bare mount point,
  which 0.3.0 had refused. So the leader notes such a mount point at its first use. It keeps only the path, and a note only ever refuses. Another disk in its place, or one that
  is missing at its first use, still needs a marker. An empty mount point gives an error, since a table with declared columns needs a marker if its folder is the mount point.
- A glob may pass over an unmarked disk that has none of its files. If that disk is filled and unmounted before the next job, nothing misses it.
  To refuse every disk that a glob passes would stop `home/*/sales.csv` whenever a phone is plugged in.

## What the trial showed

A pool of 0.3.0 on bind mounts was upgraded with its inner disk unmounted, and that disk was then marked, swapped, covered and forgotten. One guess was wrong:
markers are hidden from listings, but a new Iceberg table refused a folder that held one.
