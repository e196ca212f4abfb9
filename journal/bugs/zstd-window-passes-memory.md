# Text from `zstd --long` took a worker far past `--memory`

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ZstdTextTest`; `scripts/check-known-issues zstd-window-passes-memory`

## How it showed

Each open file took 128 MiB outside the heap. In a container the kernel killed the worker at every try.

## Cause

Nothing counted the native window. A sample, or a scan that stopped early, left it to a finalizer.

## Fix

Each frame's header is read first, and its window is taken from a share of the process's memory. Readers wait for each other, and
every reader is closed. A window is refused only once the text has outgrown the share, since a small file from a pipe also declares a large one.

The share comes out of the memory for runs: 9 MiB of a worker of 256 MiB, and 136 MiB from 2 GiB to 7. Files from `--long` are read one at a time there,
and long ones are refused on smaller workers.
