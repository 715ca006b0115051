# Running the tests side by side

## The problem

`.ci/run` took 31 minutes on 32 cores, and kept about three of them busy. Maven ran one module after another, and the tests of `cli` one class at a time.

## Options

- **Maven's own threads.** A module's tests wait for those of every module that it uses, so `core`, `server`, `bench`, `cli` and `tools` still run in a row. It is used only for compiling.
- **More test JVMs everywhere.** With seven on eight shared cores, three tests of real processes failed that pass alone. And each JVM grew its heap towards a quarter of the machine:
  two simulator runs at once held about 70 GB. With a heap of 6 GB each, one run peaks at 14 GB.
- **Lanes.** After the build, groups of classes run on eight cores of their own, so a test of real processes never competes with the simulator. Whatever no group names runs with the build,
  so a new module cannot be forgotten. Chosen.

`./build` now takes 8 minutes 15 s: 2.5 minutes to compile and lint, and 5.6 for the longest lane. The upgrade test, the tarball and the fault run then share the machine, and `.ci/run` ends after 12 minutes 19 s.

## A wrong guess

A smaller heap looked harmless. It also made G1's regions smaller, so arrays of 2 MB took whole regions, and `LeaseRowIndexTest`, which measures the heap, failed. The region size is now fixed.
