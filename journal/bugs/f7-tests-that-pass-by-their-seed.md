# Four tests passed only on most seeds

- **Found by** runs of other seeds. A change of any message has the same effect as another seed. Each test now takes `-Dseed`.

| test | failed on | cause | what was done |
| --- | --- | --- | --- |
| `OverloadTest.aColdRowDoesNotWaitBehindLongDiskScans` | 10 of 48 | The row came from the client that had sent the scans. If its window had opened to under half of them, the row waited in the client, in order, for a second | The test was wrong, since it is about the node's lines. Four other clients now send the scans, and 1,500 must still wait, not 1,000. It passed on 200 of 200, and fails if all reads share one line |
| `DeposedReadsTest` | 6 of 80 | Its search for the moment to cut the node off ended too early, or found none | The writers are out of step, and the search follows the lead, which its own tries could move. It passed on 800 of 800 |
| `SickMachineTest.theLeadLeavesASickMachine`, with loss on three seats | 1 of 4,000 | A loss of 5% shows only in probes that it hits. The lead moved after 3.4 to 4.0 s in 92%, and each further 200 ms was about a third as likely. The one took 5.2 s | Nothing. More probes would only shorten that tail |
| `StormTest.aCrowdThatWaitedThroughAResetIsAnsweredWithFewUnknownOutcomes` | 1 of 160, with 613 | A round of turns takes about 200 ms there. A call of 300 ms that misses its client's turn is refused only in the next, after its client has given up. The outcome is truly unknown to the client | Not fixed. The lock manager would have to shed calls out of turn |

- **Failed attempts**, all in the client's window, on 96 seeds each. The worst seed had 613 unknown outcomes before.
  - Growing by the shortest timeout in flight: 581, and most seeds were unchanged.
  - Not growing on answers to calls that were sent before a cut: 784.
  - Only creeping, or staying under twice the cut size, for four timeouts after a lost call: 515 and 559.
- **Since credit replaced that window,** the storm passes on all of seeds 1 to 160. 72 have no unknown outcome, and the worst has 591, against the test's limit of 600. Their deadlines passed after they were sent, so the answer is true, but the calls are still not shed out of turn.
