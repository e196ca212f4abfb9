# A file without an ETag was not pinned

**In 0.3.0 and before.** S3Proxy lists a file that was put straight into its folder with no ETag. Such a file was read with no condition,
so a job could mix two versions of it, and a later job could take the leader's memory of its footer for a new file of the same size.

It was found by reading, after the missing ETag had broken the build of the nodes' caches.

Such a file is now pinned by its time of modification, which each reply is compared with. That time has whole seconds, so the manual states an assumption.
Refusing these files would have needed none, but would have broken the simplest way to serve a folder. `MissingEtagTest` has the case.
