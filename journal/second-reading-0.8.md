# A second reading of 0.8.0

This reading was not by the changes' author. It asked whether the tests and promises of 0.7.0 still hold. It adds to the table in [the recorded check](recorded-check-0.8.md).

## Tests that shrank or changed

Each Java test method of 0.7.0 whose name is gone was traced to a successor, or to code that was deleted. The adapters' tests were only skimmed for deletions.

| test | verdict |
| --- | --- |
| `BrokerTest`, disabled users | Stricter. `UndoneChangesTest` has both cases, and the one that was expected to fail now passes |
| `BrokerTest`, "has closed the owner" | It was expected to fail, and now pins [a stated limit](bugs/a-client-that-fails-after-taking-its-id-has-displaced.md). So do single cases of `EarlyStopTest`, `LargeEntriesTest`, `ProtocolRulesTest` and `RestoredFoldersTest`. None of the five is a fix |
| `DisputeBelowLevel5Test` | Four of its five cases are in `DisputeTest`, at level 6. The fifth needed a running 0.5.0 |
| `RisingLevelTest` | **Lost too much, and restored.** A program that was refused for the level, and a mirror through the rise, now go from level 6 to 7. That a takeover needs no notice is in `RegistryRowsTest`. All passed at once |
| `DivergenceTest`, `ChangeTableTest` | Only levels 4 and 5 are gone. Each case has its twin at a level that runs |
| `WatchedSchemaTest` | `WatchesFromOldLevelsTest` has both cases, on migrated data |
| `StolenTime` | It asserted nothing. The load still reports stolen time |
| `ContinuousBackupTest` | As strict, with one more wait for a state |
| `SitePairingTest` | It is new. Its two expected failures have since become fixes that refuse |
| `MemoryLimitTest` | As strict in bytes, which is what is limited |
| `BucketRacesTest`, `HashIndexTest` | **Restored.** A search finds whole keys whose real hashes are bunched. The race in a tree stays with groups, since whole keys have no trees |
| `WakeUpsTest` | **Partly restored.** A follower wakes about 860 times a second, with a burst of 130 about every 1.9 s, whose cause was not traced. One second passed or failed by where it lay. The median of four seconds must now be under the old 950, and their mean under 1,000. After a pause it still allows 1,000 |
| `SeatsChangedBackTest` | A late seat of 0.4.0 now rejoins empty and keeps its files, where it stayed out. That is the migration's rule |
| `scripts/test-upgrade` | Stored data of every release still opens, from fixtures. Programs before 0.7.0 are no longer run |

Later replacements were read too, and are as strict: in `HttpLimitsTest`, `ChainedCommitsTest`, `DeviceTrafficTest`, `StandbyTest` and the command line's `DivergenceTest`.
Two give something up. A watch of a memory table can get [a gap on hung disks](bugs/a-moved-chain-and-its-watcher-disagree.md), and on real processes `verify --trust` is tested only at level 6.

## The manual's new exceptions

Of 23 passages with "unless", "except" or the like, all but two describe a new feature, an option, or a refusal in place of a guess.

- A restore could not tell a backup from before `standby start`. That was listed as an open bug, and has since been [fixed](bugs/a-backup-from-before-a-standby-restores-below-its-epochs.md).
- A bound has no fencing token if it comes from a watch, from an idempotency key or from level 6. The client says so, and gives no wrong one.

The longest runs of repeated lines were read. They are lists of fields, options and parameters, and tests' set-up. None was worth a change.

## The scripts of earlier bugs

There are 279 scripts, outside the repository, that each show one bug of an earlier release on real processes. 262 were run, four at a time on eight cores of a machine with a load of up to 170.
203 ran on a5467295, and 59 on a7dac2ca. 260 pass, one found a bug, and one fails on 0.7.0 too.

| scripts | result |
| --- | --- |
| A bad block in a resumed copy | **[A new bug](bugs/opening-the-tables-reads-their-last-row.md)**, which is fixed. Tracing it showed [an open one](bugs/a-bad-block-that-the-opening-needs-costs-a-vote.md) |
| Three clients send the same 50,000 keyed writes | It failed in three runs of three: 5,471 to 18,253 copies ended unknown, because their look-ups could not be answered in time. The manual allows that. Side by side with the last, 0.7.0 had 23,752. It was not run on an idle machine |
| Copying a growing backup with `scp` | `scp` itself failed once, and the second run passed. Not traced. A draft file may have been renamed while it was listed |
| Six with RabbitMQ | They pass once the agent is given `--management`. The delayed will ran on RabbitMQ 4.2.5 |
| Three that damage a file or a row | They pass once they look in the new files and the second column family |
| A registry that fills 93% of the tables | Its own broker ran out of heap at 2.7 million devices. With 2 GB it passes, at 3.1 million |
| A program that is refused for the level | It passes from level 6 to 7 |
| An old deletion, an exclusive queue and a forbidden OpenWire consumer, on Artemis | They had failed once under load. Each passed its one run, so those failures remain untraced |

Seventeen were not run. Four need an idle machine: kills on small machines, two of overload, and transactions of 300 reads. There was no time for the twelve on floods of watches, reads and connections, nor for one on scans over deleted rows.
Scripts that depend on a race were run once, and not five times.
