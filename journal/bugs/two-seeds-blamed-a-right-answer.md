# Two seeds blamed the product for a right answer

## Seed 13000013035: the folder of another cluster

- **How it showed.** n1 ended with `ForeignFolderException`.
- **Cause.** n1 founded a cluster while it was cut off, was put back to a blank copy, and founded another. The simulator then gave it a copy from between the two. That is no old copy of its disk, but another cluster's folder, which a node must refuse.
- **Fix.** `DiskFaults` does not put a copy back if it names another cluster than some node's disk does. No check has changed.

## Seed 13000002746: a lost seat that returns out of reach

- **How it showed.** "The level rose past n3 too early".
- **Cause.** n3, of release 0.4, was declared lost, and the order began an era. n3 was started again behind a firewall before the era's first entry raised the level. `NothingNewEarly` excused a lost seat only while it was stopped, which no node can tell from being out of reach.
- **Fix.** The check also excuses a lost seat whose process has sent the deciding node nothing for a whole silence. It still asks for the declaration and the era.

Both seeds pass with these changes, and take the same course up to the moment in question.
