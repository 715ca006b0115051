# Seeds that blamed the product for a right answer

## Seed 13000013035: the folder of another cluster

- **How it showed.** n1 ended with `ForeignFolderException`.
- **Cause.** n1 founded a cluster while it was cut off, was put back to a blank copy, and founded another. The simulator then gave it a copy from between the two. That is no old copy of its disk, but another cluster's folder, which a node must refuse.
- **Fix.** `DiskFaults` does not put a copy back if it names another cluster than some node's disk does. No check has changed.

## Seed 13000002746: a lost seat that returns out of reach

- **How it showed.** "The level rose past n3 too early".
- **Cause.** n3, of release 0.4, was declared lost, and the order began an era. n3 was started again behind a firewall before the era's first entry raised the level. `NothingNewEarly` excused a lost seat only while it was stopped, which no node can tell from being out of reach.
- **Fix.** The check also excuses a lost seat from whose present process the deciding node has had no message at all, or none for a silence, even if other seats hear it. It still asks for the declaration and the era.

## Seed 14000019059: a rise that a crash put off

- **How it showed.** "The level rose past n1 too early".
- **Cause.** n3 wrote the level to its disk while n1 was stopped and declared lost, and then lost power. It read the level back just after n1 had started, and the check judged that moment.
- **Fix.** The check notes the excused seats when the level is written.

All three seeds pass with these changes, and take the same course up to the moment in question.
