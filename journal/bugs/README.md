# Bugs

Each file says how a bug was found, what caused it, and which test shows it. What is left of a bug that is open or partly fixed is in the [known issues](../../docs/known-issues.md), unless it was [seen only once](#seen-only-once).
A bug that touches several parts stands under one of them.

## Disks, seats and elections

| bug | state |
| --- | --- |
| [A crowd of clients slows a failover](w4-a-crowd-slows-a-failover.md) | Partly fixed |
| [The change log keeps what was cut while the seats are compared](a-comparison-keeps-the-cut-change-log.md) | Partly fixed |
| [`verify` and a standby's first copy are slow under load](whole-table-jobs-are-slow-under-load.md) | Open |
| [A failover under a crowd is slow on starved nodes](z4-a-failover-on-starved-nodes-is-slow.md) | Partly fixed |
| [A failover waits for a slow follower's backlog](a-failover-waits-for-a-slow-followers-backlog.md) | Open |
| [A machine from before the cluster grew serves alone](h10-folder-from-before-the-cluster-grew.md) | Open |
| [A restart beside an empty disk and lost tables leaves no majority](a-restart-beside-lost-tables-leaves-no-majority.md) | Open |
| [A schema that was wrong before it was sealed spread to every node](a-sealed-wrong-schema-spreads.md) | Partly fixed |
| [A `seats lost` that failed later reset a healthy cluster](a-failed-order-leaves-an-era.md) | A limit |
| [A stream of large commits can keep a read replica copying](large-entries-outrun-a-replica.md) | A limit |
| [A wrong disk row was served and copied until somebody ran `verify`](a-wrong-row-is-served-until-it-is-found.md) | Partly fixed |
| [A zone that loses packets keeps the lead for up to six seconds](a-lossy-zone-keeps-the-lead-for-seconds.md) | Open |
| [After a planned restart during an outage, a majority waits for every seat](a-restart-in-an-outage-waits-for-every-seat.md) | By design |
| [Epochs were used again after every machine booted from a snapshot](epochs-after-secret-snapshots.md) | Open |
| [Hosts that all stall passed the lead around](stalling-hosts-pass-the-lead-around.md) | Partly fixed |
| [Links that clients overfill keep no lock manager](overfull-links-keep-no-lock-manager.md) | Partly fixed |
| [On small machines, faults that come close together make calls late](f1-faults-close-together-make-calls-late.md) | Open |
| [Two histories that met were mixed, or stopped every node](h10-two-histories-meet.md) | Partly fixed |
| [The lead stayed in a lossy zone once every other had given it up](the-lead-does-not-return-to-a-mended-zone.md) | Fixed |
| [`--disk-restored` began no era if the last one was ahead of the clocks](no-era-behind-one-that-is-ahead-of-the-clocks.md) | Fixed |
| [A bad block that the opening needed cost a vote that the others needed](a-bad-block-that-the-opening-needs-costs-a-vote.md) | Fixed |
| [A seat with lost tables waited for ever, and named no way out](a-wait-for-tables-named-no-way-out.md) | Fixed |
| [A bad block that was met during another seat's rebuild ended the cluster](a-bad-block-in-a-rebuild-ends-the-cluster.md) | Fixed |
| [A seat that restarts quickly is compared a minute late](a-short-restart-is-compared-late.md) | Fixed |
| [A bad block with the last rows kept the tables from opening](opening-the-tables-reads-their-last-row.md) | Fixed |
| [A broken copy of the disk tables began again from nothing](a-broken-copy-of-a-long-change-log-begins-again.md) | Fixed |
| [A backup over TLS ran at 14 MB a second](a-backup-over-tls-is-slow.md) | Fixed |
| [`verify` said nothing for minutes](verify-says-nothing.md) | Fixed |
| [The disk log took up to twice its documented size](the-log-passes-its-documented-size.md) | Fixed |
| [A cluster goes on with an address that it has not recorded](an-unfinished-move-is-not-recorded.md) | Fixed |
| [A cluster whose disks were mostly blank named no way out](a-blank-majority-names-no-command.md) | Fixed |
| [A copy gave a wrong row a majority](a-copy-gives-a-wrong-row-a-majority.md) | Fixed |
| [A copy that 0.5.0 made outvoted the right seat](copies-from-before-level-5.md) | Fixed |
| [A dead leader's last report cost a disk its vote](a-dead-leaders-report-cost-a-disk-its-vote.md) | Fixed |
| [A drop made old damage in the disk log fatal](a-drop-made-old-damage-in-the-log-fatal.md) | Fixed |
| [A failed listing of a folder stopped the node](d4-failed-listing-stops-the-node.md) | Fixed |
| [A failing name server turned a short cut into an outage](a-failing-name-server-stops-the-cluster.md) | Fixed |
| [A failover ended `verify` with no result](a-failover-ends-verify.md) | Fixed |
| [A flush had one second, however slow the host was said to be](f3-the-limit-on-a-flush-ignores-the-silence.md) | Fixed |
| [A folder from before its disk was replaced passed for rebooted](h2-folder-from-before-a-replacement.md) | Fixed |
| [A folder that a move left behind passed for current](h2-folder-left-behind-by-a-move.md) | Fixed |
| [A folder that was emptied under its node was then refused](d7-emptied-folder-is-refused.md) | Fixed |
| [A follower that gathered its commits never caught up](gathered-commits-keep-a-follower-behind.md) | Fixed |
| [A founder that served alone kept its memory tables](lone-founder-keeps-its-memory-tables.md) | Fixed |
| [A full disk stopped reads](d3-full-disk-stops-reads.md) | Fixed |
| [A huge --lost-after-silence-ms stopped the lock manager](huge-lost-after-silence-stops-the-node.md) | Fixed |
| [A leader with a bad disk never handed over](d2-sick-leader-never-hands-over.md) | Fixed |
| [A leader with a damaged log withheld its sound tables](a-damaged-log-withholds-sound-tables.md) | Fixed |
| [A leader with damaged tables kept its sound log from a follower](damaged-tables-withhold-a-sound-log.md) | Fixed |
| [A listed seat was awaited, but never asked](a-listed-seat-is-awaited-but-never-asked.md) | Fixed |
| [A lock manager dropped the early findings of a node of 0.7.0](early-findings-of-0-7-were-dropped.md) | Fixed |
| [A lock manager on a rationed processor could be examined late](a-rationed-leader-is-examined-late.md) | Fixed |
| [A lost seat never rejoined if the seats had changed back to the first ones](a-lost-seat-misses-a-change-back.md) | Fixed |
| [A lost seat's last commit was overwritten without notice](h4-lost-seats-last-commit-is-overwritten.md) | Fixed |
| [A machine that is rolled back with its memory loses commits](h10-machine-rolled-back-with-its-memory.md) | Fixed |
| [A majority of undeclared copies overruled a restored disk that was newer](older-copies-overrule-a-restored-disk.md) | Fixed |
| [A move of a seat returned before its node was there](seat-move-returns-too-soon.md) | Fixed |
| [A move of a seat was done and not recorded](seat-move-is-not-recorded.md) | Fixed |
| [A node asked for `--disk-restored` although it had it](a-restored-node-asks-for-its-own-flag.md) | Fixed |
| [A node forgot that it differed](d9-verdict-of-divergence-is-forgotten.md) | Fixed |
| [A node served the folder of a cluster of one seat](h7-folder-of-a-smaller-cluster.md) | Fixed |
| [A node stopped itself during a failover](a-node-stopped-itself-in-a-failover.md) | Fixed |
| [A node that goes back to 0.4.0 counts as rebooted](a-downgrade-counts-as-a-reboot.md) | Fixed |
| [A node that missed a removal makes the cluster wait for that seat](a-node-that-missed-a-removal-awaits-the-seat.md) | Fixed |
| [A node that returns alone named the seats of long ago](old-seats-after-a-kill.md) | Fixed |
| [A node that `verify` had outvoted copied from another such node](two-wrong-nodes-copy-each-other.md) | Fixed |
| [A node that waited to stop took a firewall's reject for a death](o1-a-reject-passes-for-a-death.md) | Fixed |
| [A planned stop lost the memory tables](o1-planned-stop-loses-the-memory-tables.md) | Fixed |
| [A read replica applied one history's entries on top of another's](a-replica-mixes-two-histories.md) | Fixed |
| [A read replica stayed with a seat whose disk was full](a-replica-stays-with-a-full-disk.md) | Fixed |
| [A reboot made restored folders pass for current](a-reboot-forgets-that-a-folder-was-restored.md) | Fixed |
| [A removal counted on a disk that filled while idle](o6-removal-counts-on-a-disk-that-filled-while-idle.md) | Fixed |
| [A removal counted on a full disk](o6-removal-counts-on-a-full-disk.md) | Fixed |
| [A repeated `seats remove` is refused after a restart](a-restart-forgets-former-seats.md) | Fixed |
| [A replica 600 ms away never got ready](a-distant-replica-never-gets-ready.md) | Fixed |
| [A replica halted when rows came between those that it had packed](a-packed-replica-outgrows-its-source.md) | Fixed |
| [A replica stopped for two reports that were far apart](a-replica-adds-up-old-contradictions.md) | Fixed |
| [A replica that was being rebuilt copied a seat that was wrong too](a-replica-copies-an-outvoted-seat.md) | Fixed |
| [A reset spread one seat's wrong schema to every node](a-reset-spreads-a-wrong-schema.md) | Fixed |
| [A restarted node deposed a leader that nobody could replace](a-fence-that-nobody-can-store.md) | Fixed |
| [A resumed copy of the disk tables took the whole change log again](a-resumed-copy-resends-the-change-log.md) | Fixed |
| [A routine comparison ended the heir's warm-up](a-routine-comparison-ends-the-warm-up.md) | Fixed |
| [A running node made the cluster wait for a seat that it had seen leave](a-running-node-lists-a-seat-that-it-saw-leave.md) | Fixed |
| [A saturated lock manager handed over for packet loss that was not there](f2-a-busy-follower-passes-for-packet-loss.md) | Fixed |
| [A seat that missed a change back on 0.4.0 never rejoined after an era](seats-that-changed-back-on-0-4.md) | Fixed |
| [A seat that returned at a new address was out of reach](o5-returned-seat-is-out-of-reach.md) | Fixed |
| [A seat that was being rebuilt copied wrong memory tables](a-rebuilt-seat-copies-wrong-memory.md) | Fixed |
| [A seat that was replaced while dead caused a failover when it returned](a-removed-seat-deposes-the-leader.md) | Fixed |
| [A seat was added at a wrong address](o3-seat-added-at-a-wrong-address.md) | Fixed |
| [A seats lost that was not enough said only "no leader"](o8-seats-lost-says-too-little.md) | Fixed |
| [A second wrong disk was given up before the first rebuilt seat was ready](a-rebuilt-seat-counts-before-it-votes.md) | Fixed |
| [A slow restored disk waited for ever for a seat that had been declared lost](a-slow-restored-disk-misses-the-declaration.md) | Fixed |
| [A starved lock manager kept the lead](f8-a-starved-lock-manager-keeps-the-lead.md) | Fixed |
| [A stop that was forced by a second signal left a majority of folders trusted](a-second-signal-leaves-folders-trusted.md) | Fixed |
| [A stream of large commits kept a restarted node copying](large-entries-outrun-a-joiner.md) | Fixed |
| [A torn row that held a copy of a log passed for damage](a-stored-log-passes-for-damage.md) | Fixed |
| [A wrong counter of ids passed the schema's poll, and a new table replaced an old one](a-wrong-next-id-passes-the-poll.md) | Fixed |
| [A zone whose links faltered made calls late for as long as it did](a-faltering-zone-makes-calls-late.md) | Fixed |
| [After 31 amendments, the era of former seats prevailed](a-long-lineage-forgets-its-seats.md) | Fixed |
| [After a power cut, a bad bit passed for a torn tail](h8-bad-bit-passes-for-a-torn-tail.md) | Fixed |
| [After a restore of folders in an upgrade, a later hand-over emptied the memory tables](an-era-under-an-old-leader.md) | Fixed |
| [After pods swapped addresses, a ready node refused every write](swapped-addresses.md) | Fixed |
| [After quick restarts, a node followed only one log](an-embedded-node-misses-one-log.md) | Fixed |
| [After restarts, an intact node gave way to a majority of old copies](an-intact-node-forgets-that-its-rivals-are-old.md) | Fixed |
| [An empty reply stopped a copy of the memory tables](an-empty-reply-stops-a-copy.md) | Fixed |
| [An entry larger than the window restarted every copy](n-a-large-entry-restarts-every-copy.md) | Fixed |
| [An era that began before the first epoch ended that epoch at once](an-era-at-the-founding-resets-twice.md) | Fixed |
| [An unreadable sector that a rebuild met ended the cluster](a-bad-sector-in-a-rebuild-ends-the-cluster.md) | Fixed |
| [At feature level 3, a node that missed its verdict served its wrong row](verdicts-are-missed-at-level-3.md) | Fixed |
| [Beacons filled narrow links, so that no election ended](beacons-fill-narrow-links.md) | Fixed |
| [Below feature level 5, disks that differed went on serving](differing-disks-serve-below-level-5.md) | Fixed |
| [Beside a restored disk, `seats lost` emptied the tables of a majority that was up](seats-lost-empties-a-majority-beside-a-restored-disk.md) | Fixed |
| [BoringSSL refused the certificates of other nodes](boringssl-refuses-a-nodes-certificate.md) | Fixed |
| [Both sides of a fork served if both had changed their seats](both-sides-of-a-fork-serve.md) | Fixed |
| [Disk commits could have stopped in silence](disk-commits-could-stop-in-silence.md) | Fixed |
| [`disk-restored` in a settings file outlived its start](h11-disk-restored-outlives-its-start.md) | Fixed |
| [Disks that filled during a hand-over left no lock manager](disks-fill-during-a-hand-over.md) | Fixed |
| [Disks went back under live memory tables](h5-disks-go-back-under-live-memory-tables.md) | Fixed |
| [Failed relays feed the leader's patience](failed-relays-feed-the-leaders-patience.md) | Fixed |
| [Folders from before level 4 went back without an era](h6-folders-from-before-level-4.md) | Fixed |
| [Folders that a majority left on its old machines pass for current](folders-left-on-the-old-machines.md) | Fixed |
| [Forks that are far apart can go unnoticed](distant-forks-go-unnoticed.md) | Fixed |
| [Freeing the leader's disk first stopped memory transactions](d3-freed-leader-gives-up-the-lead.md) | Fixed |
| [Full links carried two thirds of what they could](full-links-recover-slowly.md) | Fixed |
| [Hung reads went unnoticed](d2-hung-reads-go-unnoticed.md) | Fixed |
| [Links with round trips of a second kept no lock manager](slow-links-keep-no-lock-manager.md) | Fixed |
| [`mayLoseOne` became true just before a damaged disk gave up its vote](a-damaged-disk-counts-as-spare.md) | Fixed |
| [mayLoseOne counted a disk that was far behind](may-lose-one-counts-a-disk-that-is-behind.md) | Fixed |
| [mayLoseOne ignored a cut between followers](o7-may-lose-one-ignores-cuts.md) | Fixed |
| [No command ended the wait for a seat that had moved](a-wait-for-a-moved-seat.md) | Fixed |
| [Nodes that differed in --silence-ms were not ready](unequal-silence-makes-nodes-unready.md) | Fixed |
| [Old disks outvoted the only disk with the commits of an era](old-disks-outvote-the-commits-of-an-era.md) | Fixed |
| [Old disks vouched for each other](h1-old-disks-vouch-for-each-other.md) | Fixed |
| [Old verdicts took the disks of a majority that was restored](old-verdicts-take-restored-disks.md) | Fixed |
| [One bad bit in a record's type hung every opening of a store](a-bad-record-type-hangs-rocksdb.md) | Fixed |
| [One disk scan of ten seconds moved the lead](a-long-scan-moves-the-lead.md) | Fixed |
| [One failed look-up deleted the database](d8-failed-look-up-deletes-the-database.md) | Fixed |
| [One fast clock made the next era lower](h3-one-fast-clock-lowers-the-next-era.md) | Fixed |
| [One run of churn paused all commits for a second](f3-one-pause-of-a-second.md) | Fixed |
| [Rebooted followers deposed a working leader](f1-rebooted-followers-depose-the-leader.md) | Fixed |
| [`recover` missed a dispute that the tables had not flushed](recover-misses-an-unflushed-dispute.md) | Fixed |
| [`recover` of 0.5.0 dropped the commits in the redo log](old-recover-drops-the-redo-log.md) | Fixed |
| [recover passed over a whole log](d6-recover-passes-over-a-log.md) | Fixed |
| [recover reported success and dropped commits that it could read](recover-drops-readable-commits.md) | Fixed |
| [`recover` served a row that had been outvoted](recover-served-an-outvoted-row.md) | Fixed |
| [recover stopped at a lost file of entries that it did not need](recover-stops-at-a-lost-file-of-applied-entries.md) | Fixed |
| [Restored folders whose disks had been rebuilt never went on](h3-restored-disks-that-were-rebuilt.md) | Fixed |
| [Restored founders did not wait for a listed seat whose name they had once seen](restored-founders-pass-over-known-names.md) | Fixed |
| [Restored founders did not wait for the seats in their settings](restored-founders-ignore-listed-seats.md) | Fixed |
| [Restored founders with old settings went on beside a seat that knew better](removed-founders-go-on-beside-a-waiting-seat.md) | Fixed |
| [`seats lost` emptied the memory tables of a majority that was up](seats-lost-empties-a-majority-that-is-up.md) | Fixed |
| [`seats lost` failed if every running disk was old](o8-seats-lost-with-only-old-disks.md) | Fixed |
| [`seats lost` failed just after a start, and was silent about the credentials](seats-lost-comes-too-early.md) | Fixed |
| [`seats lost` put an outvoted disk back to work](seats-lost-pardons-an-outvoted-disk.md) | Fixed |
| [seats remove and replace could not be repeated](o8-seat-orders-cannot-be-repeated.md) | Fixed |
| [`seats replace` with another seat's name only removed a seat](replacing-a-seat-by-another-removes-it.md) | Fixed |
| [Seats that waited to migrate their folders gave the wrong reason](a-waiting-seat-gives-the-wrong-reason.md) | Fixed |
| [Slow relays held the log to the pace of their own links](slow-relays-set-the-pace.md) | Fixed |
| [Snapshots from before the upgrade overruled a flagged disk](snapshots-of-0-6-overrule-a-flagged-disk.md) | Fixed |
| [The commands that the status named did not end a wait for two seats](a-wait-for-a-moved-seat-and-another.md) | Fixed |
| [The epoch went down after folders were put back](h3-epoch-goes-down-after-restored-folders.md) | Fixed |
| [The lead moved although every machine was becoming lossy](f2-spreading-loss-moves-the-lead.md) | Fixed |
| [The source of a damaged copy was never told](d1-source-of-a-bad-copy-is-never-told.md) | Fixed |
| [The wrong side called itself forked when entries came before their beacon](entries-come-before-their-beacon.md) | Fixed |
| [Two disks that met damage at once both gave up their votes](two-damaged-disks-count-on-each-other.md) | Fixed |
| [Two histories shared their terms and revisions](h4-two-histories-share-their-counters.md) | Fixed |
| [Two old disks left the disk log without a leader](two-old-disks-leave-the-disk-log-without-a-leader.md) | Fixed |
| [Two orders at once took a seat away](o4-two-orders-take-a-seat-away.md) | Fixed |
| [Two recovered folders could found one cluster](recovered-folders-found-one-cluster.md) | Fixed |
| [Two slow clocks of five lowered the epoch](a-minority-of-clocks-numbers-an-era.md) | Fixed |
| [Two upgraded seats outvoted three of 0.5.0](two-upgraded-seats-outvote-three.md) | Fixed |
| [`verify --trust` did not end the wait](trust-does-not-end-the-wait.md) | Fixed |
| [`verify` passed over the change log and the stored schema](verify-skips-the-change-log.md) | Fixed |
| [`verify` took the disks of a majority](two-verdicts-end-the-cluster.md) | Fixed |
| [With TLS, a clock that went back cut a node off](a-clock-that-goes-back-cuts-a-node-off.md) | Fixed |

## Tables and transactions

| bug | state |
| --- | --- |
| [A commit that a reset had moved outranked later writes](a-moved-commit-outranks-later-writes.md) | Partly fixed |
| [Disk rows expired more slowly than they were written](t4-disk-rows-expire-too-slowly.md) | Partly fixed |
| [A body that could not be read used up its key](k8-unreadable-body-uses-up-its-key.md) | Fixed |
| [A bug in the check of a request could stop the nodes](n-a-bug-in-a-check-stops-the-nodes.md) | Fixed |
| [A busy disk row made its callers late](a-busy-disk-row-makes-calls-late.md) | Fixed |
| [A busy disk row starved behind its client's other writes](a-busy-row-starves-behind-other-writes.md) | Fixed |
| [A busy row that was read among others had no line in the client](a-busy-row-read-among-others-has-no-line.md) | Fixed |
| [A client that was away for 2 s lost its outcomes when others filled the room](k11-records-are-dropped-early.md) | Fixed |
| [A cluster's first keyed call took up to three timeouts](a-first-keyed-call-takes-three-timeouts.md) | Fixed |
| [A condition took a large int64 for the nearest double](n20-an-int64-is-compared-as-a-double.md) | Fixed |
| [A continued scan went on after a reset if its call named the present epoch](s6-a-named-epoch-overrules-the-pages.md) | Fixed |
| [A continued scan went on in a replaced table, and committed](s6-a-continued-scan-commits-in-a-replaced-table.md) | Fixed |
| [A copy of full, ordered tables did not fit a node of equal memory](a-copy-is-larger-than-its-source.md) | Fixed |
| [A crowded host moves the lead for no gain](a-crowded-host-moves-the-lead.md) | Fixed |
| [A deposed lock manager could send a later schema before an earlier answer](s9-a-deposed-node-sends-a-later-schema-first.md) | Fixed |
| [A disk commit's answer showed a column that was added after it](s9-a-disk-commit-shows-a-later-column.md) | Fixed |
| [A dropped column's values reached later readers](x1-dropped-column-is-sent.md) | Fixed |
| [A failed index build never ended on a full schema](n-a-failed-build-on-a-full-schema-never-ends.md) | Fixed |
| [A file of the tables kept a dropped row in the outbox](the-outbox-keeps-a-dropped-row.md) | Fixed |
| [A filter could read the withheld results of keyed requests](a-filter-reads-withheld-results.md) | Fixed |
| [A filter with a long literal failed with `too_large`](a-long-literal-in-a-filter-is-too-large.md) | Fixed |
| [A filtered count failed after columns with long defaults were added](long-defaults-fail-a-filtered-count.md) | Fixed |
| [A first time to live on a full schema was `unavailable` for ever](k7-first-ttl-on-a-full-schema.md) | Fixed |
| [A kept answer outlived its table, or the right to read it](x1-kept-answer-outlives-its-rights.md) | Fixed |
| [A key in quotes could run twice during an upgrade from 0.4.0](k5-quoted-key-in-a-rolling-upgrade.md) | Fixed |
| [A key of a dropped table stayed in the store's manifest](dropped-key-stays-in-the-manifest.md) | Fixed |
| [A keyed count's repeat lost the indexed columns of its `next`](a-kept-count-loses-its-end.md) | Fixed |
| [A keyed disk write ran twice after a reset with fast clocks](k3-key-forgotten-after-a-reset-with-fast-clocks.md) | Fixed |
| [A keyed disk write ran twice, because its record was in memory](k2-record-in-memory-for-a-disk-write.md) | Fixed |
| [A keyed disk write that had committed ended as unknown](a-keyed-disk-write-ends-unknown.md) | Fixed |
| [A keyed HTTP request was "not applied" once its table had changed](k1-repeat-no-longer-fits-its-table.md) | Fixed |
| [A keyed lease grant that never ran stayed unknown for five minutes](k6-key-taken-by-work-that-never-ran.md) | Fixed |
| [A keyed repeat ended unknown if its version was never noted](an-unnoted-version-leaves-the-history.md) | Fixed |
| [A keyed request can end unknown though it has committed, or end late (open)](a-hung-disk-hides-a-keyed-commit.md) | Fixed |
| [A keyed request can fail as if its key were used](a-keyed-repeat-fails-as-used.md) | Fixed |
| [A keyed request ran after its key had got a final refusal](a-keyed-request-runs-after-its-final-refusal.md) | Fixed |
| [A keyed request that aborted with certain words never ended](k7-abort-in-the-words-of-a-used-key.md) | Fixed |
| [A keyed request's kept count held a dropped column's value](x1-a-kept-count-shows-a-dropped-value.md) | Fixed |
| [A keyed request's kept error quoted dropped values](x1-a-kept-error-quotes-dropped-values.md) | Fixed |
| [A keyed request's repeated answer had later column names](s9-kept-answer-gets-later-names.md) | Fixed |
| [A keyed write with a timeout of 1 s ended after 10](k7-keyed-write-outlasts-its-deadline.md) | Fixed |
| [A late answer was read with the wrong names if they had been traded and traded back](s9-names-that-were-traded-back.md) | Fixed |
| [A late answer's names are not known if no node gives them](s9-late-names-that-no-node-gives.md) | Fixed |
| [A late answer's rows could not be read after a failover, though nodes knew their names](s9-late-names-are-not-found-after-a-failover.md) | Fixed |
| [A late commit passed for an earlier one](a-late-commit-passed-for-an-earlier-one.md) | Fixed |
| [A listing skipped rows when its order changed](s5-a-listing-skips-rows.md) | Fixed |
| [A listing went on from a lost answer in the order of another index](s9-a-lost-page-takes-a-new-index.md) | Fixed |
| [A lock manager that was cut off served no stale disk rows](n15-a-deposed-node-serves-no-stale-disk-rows.md) | Fixed |
| [A locked range of an index held up its table's expiry](t3-locked-index-range-stops-expiry.md) | Fixed |
| [A memory transaction's read waited for a lock](n14-a-read-waits-for-a-lock.md) | Fixed |
| [A node stopped where Unsafe is denied](o9-node-needs-unsafe.md) | Fixed |
| [A prepared program stayed refused for the feature level](a-program-stays-refused-for-the-level.md) | Fixed |
| [A read ignored what its program assumed of the schema](a-read-ignores-what-it-assumes.md) | Fixed |
| [A read or a transaction that a node died under ran unguarded on the next](a-lost-read-runs-unguarded.md) | Fixed |
| [A repeated answer had the newest names if its first client died at the commit](s9-kept-answer-of-a-client-that-died.md) | Fixed |
| [A repeated keyed renewal said that an ended lease lasts](k5-renewal-answered-from-its-key.md) | Fixed |
| [A resent write was unknown when the new lock manager had no room for its program](k9-resent-write-without-room-for-its-program.md) | Fixed |
| [A row of 256 columns took no time to live](the-widest-row-took-no-time-to-live.md) | Fixed |
| [A row of an answer that was lost before an era could not be read](a-harmless-change-hides-a-late-row.md) | Fixed |
| [A stale read mixed two meanings of one name](s9-a-stale-read-mixes-two-meanings-of-a-name.md) | Fixed |
| [A table grew past its cap, and writes under the cap were refused](a-tables-cap-counts-other-tables.md) | Fixed |
| [A table that 0.6.0 dropped stayed in the disk log](a-drop-before-the-upgrade-stays-in-the-log.md) | Fixed |
| [A text that is too long for a topic matched a filter](an-overlong-text-matches-as-a-topic.md) | Fixed |
| [A transaction waited for a locked row that it never asked for](reading-ahead-waits-for-a-lock.md) | Fixed |
| [A transaction's own locks got it refused for good](own-locks-get-a-transaction-refused.md) | Fixed |
| [A writer could stop nodes with a bad record of its own key](x1-bad-record-stops-the-nodes.md) | Fixed |
| [An adapter that ended its input could lose its answers](a-half-closed-socket-loses-its-answers.md) | Fixed |
| [An add that made its row ignored the column's default](s2-an-add-ignores-the-default.md) | Fixed |
| [An answer differed from its version by a column that was added meanwhile](s9-a-column-is-added-during-a-call.md) | Fixed |
| [An idempotency key lowered the limits on steps and rows](a-key-lowers-the-limits.md) | Fixed |
| [An idempotency key's record counts against the limits on bytes](a-key-takes-bytes-from-the-limits.md) | Fixed |
| [An ordinary answer got the names of a later rename](s9-an-answer-is-overtaken-by-a-rename.md) | Fixed |
| [Caps and shares can be passed by a little](caps-and-shares-leak.md) | Fixed |
| [Copies of a keyed request that came at once got `unknown_outcome`](k6-copies-run-out-of-watches.md) | Fixed |
| [`createIndex` said "not applied" of an index that existed](k10-create-index-says-not-applied.md) | Fixed |
| [Disk commits with large results were refused where they should wait](large-results-on-their-way-are-refused.md) | Fixed |
| [Disk rows expired early if the clocks came back ahead together](t1-most-clocks-come-back-ahead.md) | Fixed |
| [Disk tables expired one after another](t4-many-tables-expire-in-turn.md) | Fixed |
| [In full tables, some keyed requests' records never got their version](k4-no-room-for-the-note.md) | Fixed |
| [Index builds that waited took the tables past their limit](n10-waiting-builds-pass-the-memory-limit.md) | Fixed |
| [Keyed deletes that returned their rows filled the memory tables](k4-keyed-takes-pass-the-share.md) | Fixed |
| [Later indexes could hold up a build for ever](later-indexes-overtake-a-build.md) | Fixed |
| [Many keyed deletes of small rows were refused when the memory tables were full](k4-keyed-deletes-of-small-rows.md) | Fixed |
| [On data of 0.4.0, a wall clock that came back ahead expired disk rows](t1-folders-of-0-4-have-no-time.md) | Fixed |
| [One caller's keyed requests filled the memory tables for everybody](k4-records-of-keys-fill-the-tables.md) | Fixed |
| [One caller's keyed requests used up the share of records for all](k4-one-caller-takes-the-whole-share.md) | Fixed |
| [One change that renamed a column and added its name again added nothing](s1-rename-and-add.md) | Fixed |
| [One client's burst of interactive changes of a busy disk row can time out](interactive-changes-of-a-busy-row-time-out.md) | Fixed |
| [One clock that was put right expired every disk row](t1-two-majorities-of-clocks.md) | Fixed |
| [One dead client stopped everybody's disk writes for four minutes](k11-a-dead-client-stops-disk-commits.md) | Fixed |
| [One locked row held up the expiry of its table, or the sweep of its lease](t3-one-locked-row-stops-expiry.md) | Fixed |
| [One wrong wall clock expired every disk row](t1-one-wrong-clock-expires-every-row.md) | Fixed |
| [`onlyWhile` gave "unknown" for a commit whose record was there](k11-only-while-gives-unknown.md) | Fixed |
| [Reading a continued count in a keyed write's repeat said "not applied"](k1-repeated-count-says-not-applied.md) | Fixed |
| [Refused keyed requests piled up while the disks were full](refused-keyed-work-piles-up.md) | Fixed |
| [Resent writes were refused before their outcomes were looked up](resent-writes-are-refused-before-their-look-up.md) | Fixed |
| [Small commits left their new rows cold](small-commits-leave-cold-rows.md) | Fixed |
| [The disk log keeps a dropped table's rows](the-disk-log-keeps-dropped-rows.md) | Fixed |
| [The notes after keyed commits passed the records' share](k4-notes-pass-the-share.md) | Fixed |
| [The repeat of a committed keyed request was told that it was not applied](k1-repeat-fails-on-its-own-effect.md) | Fixed |
| [The repeat of a keyed, paged count got no answer once its index and column were dropped](k1-repeated-count-gets-no-answer.md) | Fixed |
| [The repeat of an erased request was refused in the epoch that had committed it](k1-erased-repeat-is-refused-in-the-old-epoch.md) | Fixed |
| [The rows of a lost answer could not be read after a change of the schema](s9-a-lost-answer-is-unreadable.md) | Fixed |
| [Late clients and repeated failovers kept a dead holder's lease for ever](a-crowd-kept-a-dead-lease-for-ever.md) | Fixed |
| [The rows of an ended lease stayed for ever](n13-rows-of-an-ended-lease-stay.md) | Fixed |
| [Transactions that had yet to commit passed a table's cap together](uncommitted-transactions-pass-a-cap.md) | Fixed |
| [Two histories from one snapshot gave their tables the same ids](two-histories-share-table-ids.md) | Fixed |
| [Two nulls joined to a null](n16-two-nulls-join-to-null.md) | Fixed |
| [Two programs in one transaction stopped the nodes](n1-two-programs-stop-the-nodes.md) | Fixed |
| [Writes that waited for a spare node stopped their client's other calls](n-held-back-writes-stop-their-client.md) | Fixed |

## Memory and overload

| bug | state |
| --- | --- |
| [Interactive transactions on one row commit once in a round](a-busy-row-commits-once-a-round.md) | Open |
| [Small steps on wide, indexed rows froze every node](small-steps-on-wide-rows-froze-every-node.md) | Partly fixed |
| [A node that stopped could leak the buffers of replies](a-stopping-node-leaked-replies.md) | Fixed |
| [A node with everything at its limit can pass its memory](a-node-can-pass-its-memory.md) | Partly fixed |
| [One allocation ended a node whose counts were full](one-allocation-ends-a-full-node.md) | Partly fixed |
| [Busy workers starved the publishing of disk commits](busy-workers-starve-publishing.md) | Partly fixed |
| [In a storm of transactions, refusals come after their deadlines](f7-a-storm-of-transactions-ends-late.md) | Open |
| [Large rows on a slow disk commit after short timeouts](wide-commits-outlast-short-timeouts.md) | Open |
| [Memory calls wait behind their client's writes to a hung disk](memory-calls-wait-behind-a-hung-disks-backlog.md) | Partly fixed |
| [A client's backlog outlasted the overload](w6-a-backlog-outlasts-the-overload.md) | Fixed |
| [A client's few cold reads were refused for another's flood](a-cold-read-is-refused-for-anothers-flood.md) | Fixed |
| [A count with a long filter froze two lock managers](a-long-filter-freezes-the-cluster.md) | Fixed |
| [A crowd of large requests once filled a node's heap](a-heavy-crowd-once-filled-the-heap.md) | Fixed |
| [A flood of requests for the metrics deposed the lock manager](n-a-flood-of-scrapes-deposes-the-lock-manager.md) | Fixed |
| [A flood of status requests filled the heap](n8-status-requests-fill-the-heap.md) | Fixed |
| [A flood that began alone was not paced](a-flood-that-begins-alone-is-not-paced.md) | Fixed |
| [A full disk filled the heap over many failovers](d5-full-disk-fills-the-heap.md) | Fixed |
| [A long log filled the heap at each start](d5-long-log-fills-the-heap.md) | Fixed |
| [A new lock manager began a warm-up](a-new-lock-manager-begins-a-warm-up.md) | Fixed |
| [A program full of keyed records froze the lock manager](n-a-program-of-records-freezes-a-node.md) | Fixed |
| [A read of rows with added columns filled the heap](n2-added-defaults-fill-the-heap.md) | Fixed |
| [A short stall had calls refused long before their deadlines](a-short-stall-sheds-calls.md) | Fixed |
| [A transaction's own range locks deposed the lock manager](own-range-locks-depose-the-lock-manager.md) | Fixed |
| [After a reset, a crowd's short calls ended with unknown outcomes](short-calls-are-shed-only-in-their-turn.md) | Fixed |
| [An embedded node's warm-up ran on after `kill()`](a-killed-nodes-warm-up-runs-on.md) | Fixed |
| [A killed node's client lost its reads](a-killed-nodes-client-loses-its-reads.md) | Fixed |
| [An overload of cold reads falls short of their peak](cold-reads-fall-short-of-their-peak.md) | Fixed |
| [Calls stayed slow for seconds after an overload](a-backlog-outlasts-its-overload.md) | Partly fixed |
| [Calls that were sent again stalled under a cap on their rate](resent-calls-stall-under-a-rate.md) | Fixed |
| [Checks against long range locks froze the lock manager](n-long-range-locks-freeze-a-node.md) | Fixed |
| [Each failover gave a credential more room for its keys](a-failover-gives-more-room-for-keys.md) | Fixed |
| [Each HTTP credential kept its own copies of the schema](each-gateway-keeps-a-schema.md) | Fixed |
| [Each worker's map of leases was left out of the heap's sum](n-each-worker-keeps-a-map-of-leases.md) | Fixed |
| [Emptied leases filled the memory tables](emptied-leases-fill-the-memory-tables.md) | Fixed |
| [Failures that waited for the log were not paid for](n-waiting-failures-are-not-paid-for.md) | Fixed |
| [Idle HTTP watches filled the pool of answers](idle-http-watches-fill-their-pool.md) | Fixed |
| [Loading long index entries ahead filled the heap](n7-entries-loaded-ahead-fill-the-heap.md) | Fixed |
| [Locks on keys of many columns filled the heap](n5-locks-on-wide-keys-fill-the-heap.md) | Fixed |
| [Long disk keys took a node past its memory](n11-long-disk-keys-pass-the-memory.md) | Fixed |
| [Many transactions of 300 reads collapsed](n18-transactions-of-300-reads-collapse.md) | Fixed |
| [One call could take a majority with heap that nothing counted](n-one-call-takes-a-majority.md) | Fixed |
| [One count with a long topic froze a majority](a-long-topic-freezes-the-cluster.md) | Fixed |
| [One credential could take every connection](one-credential-takes-every-connection.md) | Fixed |
| [One credential could take every place](one-credential-takes-every-place.md) | Fixed |
| [One credential's dead clients took the room for everybody's results](one-credential-takes-the-room-for-results.md) | Fixed |
| [One slow turn shut out later long transactions](n18-one-slow-turn-shuts-out-later-ones.md) | Fixed |
| [Pages of the change log filled the heap](pages-of-the-change-log-fill-the-heap.md) | Fixed |
| [Plans copied parts of the schema](n3-plans-copy-the-schema.md) | Fixed |
| [Questions about many tables stopped the loop](questions-about-tables-stop-the-loop.md) | Fixed |
| [Ranges with one start froze a node](n12-ranges-with-one-start-freeze-a-node.md) | Fixed |
| [Requests on their way to the loop filled the heap](decoded-requests-fill-the-heap.md) | Fixed |
| [Resting transactions kept their scratch](n6-resting-transactions-keep-scratch.md) | Fixed |
| [Scans of large disk rows filled the heap](scans-of-large-rows-fill-the-heap.md) | Fixed |
| [Scans over rows that were just deleted froze a node](n12-scans-over-deleted-rows-freeze-a-node.md) | Fixed |
| [Slow HTTP readers filled the heap](n9-slow-http-readers-fill-the-heap.md) | Fixed |
| [Table ids filled the heap](n19-table-ids-fill-the-heap.md) | Fixed |
| [The default memory held 1,175 MiB of tables, and not 1,250](f4-less-room-for-tables.md) | Fixed |
| [The default memory took a whole container, or missed its limit](n17-the-default-memory-takes-the-whole-container.md) | Fixed |
| [The heap's guard slept after a worker changed threads](heap-guard-sleeps-after-a-move.md) | Fixed |
| [The keys that a run missed on disk filled the heap](n4-missed-keys-fill-the-heap.md) | Fixed |
| [The locks that runs needed filled the heap](n5-needed-locks-fill-the-heap.md) | Fixed |
| [Transactions that waited to begin had no limit](waiting-transactions-have-no-limit.md) | Fixed |
| [Under overload, a much slower follower fell out](a-much-slower-follower-falls-out.md) | Fixed |
| [Under overload, a slow node could not rejoin](a-slow-spare-cannot-rejoin-under-overload.md) | Fixed |
| [Under overload, followers fell behind and many calls were refused](f7-overload-pushes-followers-out.md) | Fixed |
| [Under overload, nodes spent their time on refusing reads](refusing-reads-takes-a-nodes-time.md) | Fixed |
| [Watchers across a migration filled the heap](former-definitions-fill-the-heap.md) | Fixed |
| [Watchers that had stopped reading made a node refuse its metrics](stalled-watchers-hide-the-metrics.md) | Fixed |
| [Watches of replaced rows by many columns filled the heap](watches-of-many-columns-fill-the-heap.md) | Fixed |
| [Watches that resumed over large deletes froze node after node](resumed-watches-freeze-a-node.md) | Fixed |
| [With -XX:+DisableExplicitGC, garbage passed for a full heap](n-garbage-passes-for-a-full-heap.md) | Fixed |
| [Writes to a slow disk were refused where they should have been held back](held-back-calls-slip-in.md) | Fixed |

## Watches and mirrors

| bug | state |
| --- | --- |
| [A watch from a cluster's very start got a needless gap](a-watch-from-the-start-gets-a-needless-gap.md) | Partly fixed |
| [A watch from a plain version gets a gap at a reset](a-plain-version-gets-a-gap-at-a-reset.md) | Partly fixed |
| [A busy node ended an HTTP watch as if it were cut off](a-busy-node-ends-its-watches.md) | Fixed |
| [A commit that was slow to arrive stopped a watch](a-large-commit-stops-a-distant-watch.md) | Fixed |
| [A disk watch got a gap for changes that the change log had](a-disk-watch-skips-changes-that-are-kept.md) | Fixed |
| [A distant watch kept leaving healthy nodes](a-distant-watch-leaves-healthy-nodes.md) | Fixed |
| [A distant watch of several tables fell behind for ever](a-distant-watch-of-several-tables-falls-behind.md) | Fixed |
| [A full heap cost a disk watch a gap](a-full-heap-costs-a-watch-a-gap.md) | Fixed |
| [A gap or a reset took a watch past the drop of its table](a-gap-or-reset-passes-a-drop.md) | Fixed |
| [A heap that was full for a moment left a mirror wrong for good](a-full-heap-leaves-a-mirror-wrong.md) | Fixed |
| [A mirror and the cluster disagreed on a key](j9-a-mirror-and-the-cluster-disagree-on-a-key.md) | Fixed |
| [A mirror kept a wrong row after the cluster had repaired it](a-mirror-keeps-a-wrong-row.md) | Fixed |
| [A mirror said that a row was absent after a rename](s7-a-mirror-goes-empty-after-a-rename.md) | Fixed |
| [A mirror showed half a transaction](a-mirror-shows-half-a-transaction.md) | Fixed |
| [A mirror's row threw `no_such_column` during a rename](a-mirrors-row-changes-its-names.md) | Fixed |
| [A mirror's rows stopped changing after a reset](a-mirrors-rows-stop-after-a-reset.md) | Fixed |
| [A new watch repeated a commit that a reset had moved, and then got a gap for it](a-new-watch-repeats-a-moved-commit.md) | Fixed |
| [A planned stop ended HTTP watches with a final error](j11-a-stop-ends-a-watch-for-good.md) | Fixed |
| [A reader that stops between a reset and its gap takes a disk table for empty](a-reader-stops-between-a-reset-and-its-gap.md) | Fixed |
| [A resumed watch missed a drop that was made below feature level 5](a-drop-below-level-5-is-forgotten.md) | Fixed |
| [A resumed watch of several tables was refused if one had been remade in memory](a-watch-of-a-table-remade-in-memory-is-refused.md) | Fixed |
| [A resumed watch read its prefix by today's names](a-resumed-prefix-gets-todays-names.md) | Fixed |
| [A watch from an old feature level missed a drop, or heard of one that never was](a-watch-from-before-the-migration.md) | Fixed |
| [A watch from before a restored table appeared got only its last rows](a-watch-misses-part-of-a-restored-table.md) | Fixed |
| [A watch from version 0.0 skipped the changes of a dropped table](a-watch-from-zero-skips-a-table.md) | Fixed |
| [A watch got a commit from before its version or cursor](a-watch-repeats-a-commit-from-before-its-start.md) | Fixed |
| [A watch got a gap that stopped short of the era that caused it](a-gap-stops-short-of-the-era.md) | Fixed |
| [A watch of a memory table showed rows that were never committed](a-watch-shows-rows-that-were-never-committed.md) | Fixed |
| [A watch of several tables went on in another history's table](a-watch-of-several-tables-goes-on-in-another-history.md) | Fixed |
| [A watch that had to move ended as `too_large`](a-moving-watch-ends-as-too-large.md) | Fixed |
| [A watch that resumed after a drop skipped the table's last changes](s8-a-watch-skips-the-last-changes.md) | Fixed |
| [A watch that was resumed across a reset missed the drop of its table](a-resumed-watch-misses-a-drop.md) | Fixed |
| [A watch was not told that the disks had gone back](a-watch-misses-that-the-disks-went-back.md) | Fixed |
| [A watch was told of a drop that never was](a-watch-is-told-of-a-drop-that-never-was.md) | Fixed |
| [A watch with a prefix missed that its table was dropped](a-prefix-watch-misses-its-drop.md) | Fixed |
| [A watch's old changes got the later names of their columns](s9-old-changes-get-later-names.md) | Fixed |
| [After a reset, a chain's writers and its watcher had versions that did not compare](a-moved-chain-and-its-watcher-disagree.md) | Partly fixed |
| [An exception stalled a watch that was filling a gap](an-exception-stalls-a-gaps-filling.md) | Fixed |
| [An HTTP watch said `progress` in the middle of a backlog](progress-comes-in-a-backlog.md) | Fixed |
| [An HTTP watch with a prefix got 404 when it resumed after a drop](s8-a-prefix-is-read-by-the-present-schema.md) | Fixed |
| [An old watch was told of a drop that never was](a-forgotten-drop-is-assumed.md) | Fixed |
| [One node's refusal ended watches and mirrors for good](j7-one-refusal-ends-a-client.md) | Fixed |
| [One resumed watch by topic stopped each node that it asked](a-resumed-topic-watch-stops-the-nodes.md) | Fixed |
| [One wrong wall clock cut every change log](a-wrong-clock-cuts-the-change-log.md) | Fixed |
| [Opening a mirror had no deadline](j8-opening-a-mirror-has-no-deadline.md) | Fixed |
| [Refusals of an old token ended watches at the next failover](j7-old-refusals-end-watches.md) | Fixed |
| [The new kinds of watch broke promises that plain ones kept](new-kinds-of-watch-break-old-promises.md) | Fixed |
| [Watchers of several memory tables filled the heap](watches-of-several-tables-fill-the-heap.md) | Fixed |
| [A watch of several tables kept room for an idle one](a-watch-keeps-room-for-an-idle-table.md) | Fixed |
| [Watches and planned stops failed behind a proxy](proxies-and-balancers.md) | Fixed |
| [Watches that moved never caught up, and idle ones were costly](w2-watches-never-catch-up.md) | Fixed |
| [One commit under nested watches froze every node](nested-watches-freeze-a-node.md) | Fixed |

## Backups and restores

| bug | state |
| --- | --- |
| [An older release restores the commits of a later level](an-older-release-restores-later-commits.md) | Open |
| [A backup or a watch passed a writer's version without its commit](a-backup-passes-a-moved-commit.md) | Fixed |
| [A backup waited without end on a node whose disk hung](backup-waits-on-a-hung-disk.md) | Fixed |
| [A backup's feature level had no checksum](a-backups-level-has-no-checksum.md) | Fixed |
| [A bad MANIFEST spread by checkpoint and backup](d1-bad-manifest-spreads.md) | Fixed |
| [A client of 0.3.0 misread changed tables, and mislabelled backups](s10-a-client-of-0-3-misreads-changed-tables.md) | Fixed |
| [A copied folder shared its follower's id](a-copied-folder-shared-its-followers-id.md) | Fixed |
| [A copy of an emptied folder restored to an old point](file-numbers-began-again.md) | Fixed |
| [A copy of the growing file was refused as cut short](a-copy-of-the-growing-file-was-refused.md) | Fixed |
| [A drop cut a hole in the continuous backup that was behind](a-drop-cut-a-hole-in-the-second-backup.md) | Fixed |
| [A dropped column cut a hole in a second continuous backup](a-dropped-column-cut-a-hole-in-a-second-backup.md) | Fixed |
| [A fast clock made a backup cover a time that it lacked](a-fast-clock-made-a-backup-cover-too-much.md) | Fixed |
| [A follower looked healthy with a folder that could not be restored](a-follower-looked-healthy-without-a-full-backup.md) | Fixed |
| [A follower missed damage in its file of changes](a-follower-missed-damage-in-its-changes.md) | Fixed |
| [A follower of 0.6.0 exits at its first gap after the upgrade](an-old-follower-exits-at-its-first-gap.md) | Fixed |
| [A full backup of 0.6.0 was mixed with another history](an-old-full-backup-cannot-prove-its-history.md) | Fixed |
| [A missing last file went unnoticed after a gap](a-missing-file-after-a-gap-went-unnoticed.md) | Fixed |
| [A new backup credential read a dropped column's values](a-new-backup-read-dropped-values.md) | Fixed |
| [A new era forgot the ages of backups](an-era-forgets-the-ages-of-backups.md) | Fixed |
| [A replica did not follow a restore to a lower feature level](a-replica-misses-a-restore-to-a-lower-level.md) | Fixed |
| [A restore brought revoked tokens back, with no word](x3-restore-brings-revoked-tokens-back.md) | Fixed |
| [A restore gave a lost history](a-lost-full-backup-under-a-fast-clock.md) | Fixed |
| [A restore mixed in a commit of another history](a-restore-took-an-unsettled-commit-of-another-history.md) | Fixed |
| [A restore mixed two histories that shared their versions](restore-mixes-two-histories.md) | Fixed |
| [A restore to a time gave later commits](a-restore-to-a-time-gave-later-commits.md) | Fixed |
| [A restore to a time gave the state after a later rollback](a-rollback-passed-for-an-earlier-time.md) | Fixed |
| [A restored cluster raised no alert about its backups](a-restored-cluster-showed-no-backups-age.md) | Fixed |
| [A restored founder overruled the intact majority](restored-founder-overrules-the-majority.md) | Fixed |
| [A restored table expired early, and lacked an index](a-restored-table-differed-from-its-point.md) | Fixed |
| [A second restore was drawn into the cluster that it replaced](h9-second-restore-joins-the-first.md) | Fixed |
| [A stopped follower kept dropped values readable](a-stopped-follower-keeps-dropped-values-readable.md) | Fixed |
| [A stopped restore left its files, and a pipe was called no backup](a-stopped-restore-left-its-files.md) | Fixed |
| [A wrong wall clock emptied a restored table](a-wrong-clock-empties-a-restored-table.md) | Fixed |
| [After a restore, a new Java client kept to the seat that was left behind](a-new-client-keeps-to-the-seat-left-behind.md) | Fixed |
| [An older command's backup of full disks crashed the restored nodes](an-older-command-spoils-a-backup-of-full-disks.md) | Fixed |
| [An older release took a restored folder for a failed disk](an-older-release-takes-a-restored-folder-for-damaged.md) | Fixed |
| [`audit` misreported a dropped table, missed a restore and failed beside a replica](audit-misreports-drops-restores-and-replicas.md) | Fixed |
| [`backup --follow` exited if it was started in an outage](a-follower-exits-in-an-outage.md) | Fixed |
| [`backup --follow` kept a node's checkpoint for as long as it ran](follower-keeps-its-checkpoint.md) | Fixed |
| [backup could lack acknowledged commits, or hold rows that were in doubt](backup-trusts-a-deposed-lock-manager.md) | Fixed |
| [backup exited with 1 when no node could serve it](o9-backup-exit-code.md) | Fixed |
| [Backups that were broken off went on working side by side](op5-aborted-backups-pile-up.md) | Fixed |
| [Dropped columns, and kept rows of dropped tables, were in later backups](x1-dropped-values-are-in-backups.md) | Fixed |
| [Folders that two releases restored founded one cluster with different rows](x3-two-releases-restore-one-backup.md) | Fixed |
| [No backup could be taken while every disk was full](no-backup-while-every-disk-was-full.md) | Fixed |
| [One commit under a fast clock barred every later time](one-fast-commit-barred-every-later-time.md) | Fixed |
| [One flipped bit turned a backup's level 4 into 5](a-flipped-bit-raises-an-old-backups-level.md) | Fixed |
| [One slow clock made versions fall after a restore](h3-one-slow-clock-after-a-restore.md) | Fixed |
| [Pruning let a second follower into the folder](pruning-let-a-second-follower-in.md) | Fixed |
| [The command of 0.5.0 took a backup that nothing could restore](the-old-command-takes-a-backup-that-nothing-restores.md) | Fixed |
| [The manual promised a restore to any point](some-points-cannot-be-restored.md) | Fixed |
| [The rows of a restored cluster had not aged](restored-rows-did-not-age.md) | Fixed |
| [The rows of a restored table lived too long](restored-rows-live-too-long.md) | Fixed |
| [Two backups to one file shared a draft](o2-overlapping-backups-share-a-draft.md) | Fixed |
| [Undoing a drop by the manual lost the last commit](a-watch-gave-a-drop-the-wrong-version.md) | Fixed |
| [A restore to the other site's version lacked a commit that a reset had moved](a-restore-passes-a-moved-copy.md) | Fixed |
| [A restore to a time lacked commits if the standby's clock was ahead](a-restore-mixes-two-clocks.md) | Fixed |
| [A paired site's backup restored the points that an era had lost](a-paired-backup-hides-an-era.md) | Fixed |

## The standby

| bug | state |
| --- | --- |
| [A cut-off old primary takes writes](a-cut-off-old-primary-takes-writes.md) | Open |
| [An absent agent cannot judge a switch](an-absent-agent-cannot-judge-a-switch.md) | Open |
| [A trim hides where a primary went back](a-trim-hides-where-a-primary-went-back.md) | Fixed |
| [An unmarked copy restores below a switch](an-unmarked-copy-restores-below-a-switch.md) | Open |
| [A backup from before a standby restored below its epochs](a-backup-from-before-a-standby-restores-below-its-epochs.md) | Fixed |
| [A busy node failed its operators' requests](a-busy-node-failed-its-operators.md) | Fixed |
| [A backup that lost its cluster was marked as paired](a-backup-that-lost-its-cluster-was-marked-as-paired.md) | Fixed |
| [A forced promotion passed beside a distant primary](a-forced-promotion-passed-beside-a-distant-primary.md) | Fixed |
| [A forced switch closed all of RabbitMQ's connections](a-forced-switch-closed-rabbitmqs-connections.md) | Fixed |
| [RabbitMQ kept a user that was deleted while its agent missed a switch](a-cut-off-agent-missed-a-loss-at-a-switch.md) | Fixed |
| [A ticket passed a loss that had yet to be acted on](a-ticket-passed-a-loss.md) | Fixed |
| [Each new stamp reached every device of its user](each-stamp-reached-every-device.md) | Fixed |
| [A late fence misled a restore](a-late-fence-misled-a-restore.md) | Fixed |
| [A standby kept the trail's entries of lost commits](a-standby-keeps-entries-of-lost-commits.md) | Fixed |
| [A lost change of a password was not marked in the trail](a-lost-change-of-a-password-is-not-marked.md) | Fixed |
| [A lagging standby repeated entries of the trail](a-lagging-standby-repeats-entries.md) | Fixed |
| [A large commit stalled on a narrow line](a-large-commit-stalls-on-a-narrow-line.md) | Fixed |
| [A new client could choose the wrong site](a-new-client-chose-the-wrong-site.md) | Fixed |
| [A new standby ended its primary's hold](a-new-standby-ended-its-primarys-hold.md) | Fixed |
| [A new client's revoked token waited for the primary](a-new-clients-revoked-token-waited-for-the-primary.md) | Fixed |
| [A planned switch hid an era's gap](a-switch-hid-an-eras-gap.md) | Fixed |
| [A planned switch trusted a fence that had been taken back](a-switch-trusted-an-old-fence.md) | Fixed |
| [A primary that was rebuilt before the promotion ended watches](a-rebuilt-primary-ended-watches.md) | Fixed |
| [A refused start marks the backups](a-refused-start-marks-backups.md) | Fixed |
| [A restarted old site took writes](a-restarted-old-site-took-writes.md) | Fixed |
| [A restarted standby could not list its tables over HTTP](a-standby-could-not-list-its-tables.md) | Fixed |
| [A restore lacked the other site's commits](a-restore-lacked-the-other-sites-commits.md) | Fixed |
| [A revocation did not wait for the standby](a-revocation-does-not-wait-for-the-standby.md) | Fixed |
| [A revocation names seats of the standby that have obeyed](a-revocation-names-standby-seats-that-obeyed.md) | Fixed |
| [A revoked token's watch waited for the standby](a-revoked-watch-waited-for-the-standby.md) | Fixed |
| [A site that was forced back outranked its standby's promotion](a-forced-return-outranked-its-standby.md) | Fixed |
| [A slow disk gave a gap at a planned switch](a-slow-disk-gave-a-gap-at-a-planned-switch.md) | Fixed |
| [A standby answered changes of the schema from its copy](a-standby-answered-for-the-schema.md) | Fixed |
| [A standby silenced the primary's alerts](a-standby-silences-the-primarys-alerts.md) | Fixed |
| [A standby that was taken back could be promoted below its primary](a-standby-that-was-taken-back-could-be-promoted-below.md) | Fixed |
| [A standby trusted its wall clock](a-standby-trusted-its-wall-clock.md) | Fixed |
| [A standby without credentials showed every row](a-standby-without-credentials-showed-every-row.md) | Fixed |
| [A start that was cut short left a standby below its primary](a-start-that-was-cut-short-left-a-standby-below.md) | Fixed |
| [A start without --discard dropped a new table](a-start-dropped-a-new-table.md) | Fixed |
| [A switch from slow disks times out](a-switch-from-slow-disks-times-out.md) | Fixed |
| [A switch of sites closed the devices of unchanged users](a-switch-can-close-devices.md) | Fixed |
| [A waiting primary's replica served old rows as current](a-waiting-primarys-replica-served-old-rows.md) | Fixed |
| [After a forced return, the other site's commits could not be exported](a-forced-return-hid-the-extra-commits.md) | Fixed |
| [An era cut off the standby](an-era-cut-off-the-standby.md) | Fixed |
| [An era's hold counted as an extra commit](an-eras-hold-counted-as-an-extra-commit.md) | Fixed |
| [An old link followed through an era](an-old-link-followed-through-an-era.md) | Fixed |
| [An export lacked a column that was dropped later](an-export-lacked-a-dropped-column.md) | Fixed |
| [An HTTP watch took other rows after a switch](a-watch-took-other-rows-after-a-switch.md) | Fixed |
| [An operator's epoch made two primaries](an-operators-epoch-made-two-primaries.md) | Fixed |
| [Many watches got gaps at a planned switch](many-watches-got-gaps-at-a-switch.md) | Fixed |
| [Read replicas in a job of their own paged for ever](a-job-of-replicas-pages-for-ever.md) | Fixed |
| [Rows expired early after a switch](rows-expired-early-after-a-switch.md) | Fixed |
| [Small pages repeated the trail after a switch](small-pages-repeated-the-trail.md) | Fixed |
| [The audit trail was wrong after a switch](the-trail-was-wrong-after-a-switch.md) | Fixed |
| [The largest commits stopped the standby](the-largest-commits-stopped-the-standby.md) | Fixed |
| [The link left a replaced primary unfenced](a-replaced-primary-was-not-fenced.md) | Fixed |

## The Java client

| bug | state |
| --- | --- |
| [With a thousand clients in one process, calls end late](j8-a-thousand-clients-end-calls-late.md) | Open |
| [A running client cannot change its credential](a-client-cannot-change-its-credential.md) | Open |
| [A call never ended if its answer met a full heap](an-answer-meets-a-full-heap.md) | Fixed |
| [A call's last repeat could hide why it was refused](a-last-repeat-hides-its-refusal.md) | Fixed |
| [A client that had only stopped sending was refused, and still heard](a-half-closed-client-is-refused-and-heard.md) | Fixed |
| [A client that left a long backlog on a slow link passed for live, and lost part of it](a-backlog-on-a-slow-link-is-cut-short.md) | Fixed |
| [A crowd waited for an attach that the node had forgotten](a-crowd-waits-for-a-forgotten-attach.md) | Fixed |
| [A `KeyedCall` that was run again had no time](k6-keyed-call-has-one-deadline.md) | Fixed |
| [A prepared write that was refused for a passing reason stayed refused](j8-a-prepared-write-stays-refused.md) | Fixed |
| [A program from `toProgram` continued a scan in a replaced table, and committed](s6-a-bare-program-scans-a-replaced-table.md) | Fixed |
| [A queued read reached a node before its program](a-queued-read-overtakes-its-program.md) | Fixed |
| [A reused array changed earlier writes](j2-a-reused-array-changes-earlier-writes.md) | Fixed |
| [A second `onlyWhile` dropped the first](a-second-condition-drops-the-first.md) | Fixed |
| [A stale read bound a new client to a seat that a restore left behind](a-stale-read-binds-a-client-to-an-old-seat.md) | Fixed |
| [A step's handle gave another row's value](j1-a-handle-reads-another-row.md) | Fixed |
| [A transaction that caught the error of a continued scan committed](s6-a-caught-scan-error-commits.md) | Fixed |
| [An asynchronous transaction whose function never finished had no deadline](j8-a-transaction-has-no-deadline.md) | Fixed |
| [An `onlyWhile` condition that threw stopped the whole client](j5-a-condition-that-throws.md) | Fixed |
| [Clients and replicas held on to a history that had gone back](h6-clients-and-replicas-outlive-the-history.md) | Fixed |
| [One lucky turn opened a client's window too far](f7-a-lucky-turn-opens-the-window.md) | Fixed |

## HTTP, commands and security

| bug | state |
| --- | --- |
| [A node that gets SIGTERM while it starts exits with 143](early-sigterm-exits-with-143.md) | A limit |
| [A note for the trail can end with its node](a-note-ends-with-its-node.md) | Partly fixed |
| [A reader of the trail repeats what a standby copied at level 7](a-reader-repeats-what-was-copied-at-level-7.md) | Open |
| [A switch left a refusal in the trail, and `audit --follow` gave up at its start](a-switch-left-a-refusal-in-the-trail.md) | Fixed |
| [`--epoch-above` refused an epoch that it had led to](the-flag-refused-an-epoch-that-it-led-to.md) | Fixed |
| [`--where a==b` counted nothing](a-foreign-operator-counts-nothing.md) | Fixed |
| [A change of a credential froze the management routes](a-grant-freezes-the-management-routes.md) | Fixed |
| [A committed HTTP write was told "unknown" when its answer had no room](k11-http-answer-without-room.md) | Fixed |
| [A copy carried a replica past a revocation](a-copy-carries-a-replica-past-a-revocation.md) | Fixed |
| [A credential that revoked itself was told that no seat had confirmed](revoke-names-seats-that-obeyed.md) | Fixed |
| [A cut-off node honoured a revoked token for ever](a-cut-off-node-honours-a-token-for-ever.md) | Fixed |
| [A double that was written `-0` lost its sign](j12-minus-zero-loses-its-sign.md) | Fixed |
| [A failed start leaked files](j10-failed-start-leaks-files.md) | Fixed |
| [A full heap left an embedded node's folder locked](a-full-heap-leaves-a-store-locked.md) | Fixed |
| [A grant could hide in a cut audit entry](a-grant-hides-in-a-cut-audit-entry.md) | Fixed |
| [A grant of more rights ended that credential's HTTP requests](a-wider-grant-ends-http-requests.md) | Fixed |
| [A key in quotes was another key](k5-quoted-key-is-another-key.md) | Fixed |
| [A keyed answer of over 32 KiB was not repeated](a-long-keyed-answer-is-not-repeated.md) | Fixed |
| [A large batch of changes made a node refuse its status](unread-changes-hide-the-status.md) | Fixed |
| [A listener of an embedded node's end hung its application](a-listener-of-the-end-hangs-its-application.md) | Fixed |
| [A missing --tls-ca read as "no node is answering"](o9-missing-tls-ca.md) | Fixed |
| [A new token went into a file that everyone could read](x5-token-in-a-file-that-everyone-can-read.md) | Fixed |
| [A node that had just become ready refused good tokens](a-ready-node-refuses-a-good-token.md) | Fixed |
| [A node that returned showed newer rows to a revoked token](x2-returning-node-shows-newer-rows.md) | Fixed |
| [A node that was back from a pause called a new token unknown](a-returning-node-calls-a-good-token-unknown.md) | Fixed |
| [A node with a full disk honoured a revoked token](x2-node-that-cannot-read-the-credentials.md) | Fixed |
| [A node's JVM flags broke the commands beside it](node-options-reach-commands.md) | Fixed |
| [A peer of 0.5.0 with an unusual key was refused by a node with a usual one](an-old-peer-with-an-unusual-key-is-refused.md) | Fixed |
| [A program that closed its embedded nodes in turn hung](o1-embedded-nodes-closed-in-turn-hang.md) | Fixed |
| [A proxy repeated a write whose outcome was unknown](a-proxy-repeats-an-unknown-outcome.md) | Fixed |
| [A refused keyed change ran when it was repeated](a-refused-keyed-change-runs-when-repeated.md) | Fixed |
| [A release that was unpacked over another mixed their jars](o9-releases-are-mixed.md) | Fixed |
| [A removed seat honoured a revoked token for ever](x2-removed-seat-honours-a-token.md) | Fixed |
| [A repeated `revoke` waited for no node](a-repeated-revoke-waits-for-nobody.md) | Fixed |
| [A retired token added users after the command had succeeded](a-retired-token-goes-on-under-a-mandate.md) | Fixed |
| [A seat that had just been added was ready before it took tokens](an-added-seat-is-ready-before-its-credentials.md) | Fixed |
| [A seat that read the credentials slowly took no token while they kept changing](a-slow-seat-stays-barred.md) | Fixed |
| [A seat that was added refused every token but root's](op1-added-seat-refuses-every-token.md) | Fixed |
| [A seat with a full disk showed no lag](a-full-disk-shows-no-lag.md) | Fixed |
| [A steady HTTP reader was cut off as stalled](a-steady-reader-passes-for-stalled.md) | Fixed |
| [A stopped export left its draft](a-stopped-export-leaves-its-draft.md) | Fixed |
| [A stream of new credentials kept a node from taking tokens](a-stream-of-credentials-keeps-a-node-barred.md) | Fixed |
| [A tenant spelled another tenant's user from its own work](a-tenant-reads-names-from-its-own-work.md) | Fixed |
| [A tenant's early users kept all of its topics for good](a-tenants-early-users-keep-all-its-topics.md) | Fixed |
| [A token file with a byte order mark passed for a wrong token](a-marked-token-file-passes-for-a-wrong-token.md) | Fixed |
| [A token from a pipe served only a command's first connection](a-piped-token-serves-one-connection.md) | Fixed |
| [A whole imported row kept a time to live](t2-imported-row-keeps-a-time-to-live.md) | Fixed |
| [After a full heap, an embedded node never ended](a-full-heap-keeps-an-embedded-node-from-ending.md) | Fixed |
| [After a short cut, a replica showed newer rows to a revoked token](a-replica-shows-newer-rows-after-a-short-cut.md) | Fixed |
| [After the last embedded node was killed, a closed one still ran](a-kill-leaves-closed-nodes-running.md) | Fixed |
| [An authority that had left `ca.pem` stayed trusted](a-removed-authority-stays-trusted.md) | Fixed |
| [An embedded `close()` overlooked a node that had just been started](an-embedded-close-overlooks-a-new-node.md) | Fixed |
| [An embedded kill() waited for an earlier close()](j10-kill-waits-for-close.md) | Fixed |
| [An embedded `start` waited for ever if nodes were started in another order than they were closed in](embedded-starts-out-of-order-hang.md) | Fixed |
| [An error in a callback halted an embedded node](j4-a-callbacks-error-halts-the-embedded-node.md) | Fixed |
| [An export or import changed column half way](s4-export-and-import-change-column.md) | Fixed |
| [An import kept a time to live that a later line cleared](an-import-keeps-a-cleared-time-to-live.md) | Fixed |
| [An import refused a header with spaces after `sep=;`](a-spaced-header-is-refused-after-a-hint.md) | Fixed |
| [An import wiped a column that was added while it ran](s3-an-import-wipes-an-added-column.md) | Fixed |
| [An order was missing from the trail if its node ended](an-order-ends-with-its-node.md) | Fixed |
| [A refusal was missing from the trail if its node ended](a-refusal-ended-with-its-node.md) | Fixed |
| [The audit trail grew for ever](the-trail-grew-for-ever.md) | Fixed |
| [An upgrade ended the tokens past a new limit](op3-upgrade-ends-tokens-past-a-new-limit.md) | Fixed |
| [`audit` failed beside a starting node](audit-fails-beside-a-starting-node.md) | Fixed |
| [By default a tenant could gain more than it may give](a-tenant-gains-more-than-it-may-give.md) | Fixed |
| [Calls hung for ever after an embedded node ended](j6-calls-hang-after-an-embedded-kill.md) | Fixed |
| [Calls that repeated a long key deposed the lock manager](repeated-long-keys-depose-the-lock-manager.md) | Fixed |
| [`certs` made certificates that the node refused](certs-accepts-bad-hosts.md) | Fixed |
| [`certs` signed with the key of another authority](certs-signs-with-the-wrong-key.md) | Fixed |
| [Commands denied a working lock manager](o8-commands-deny-a-lock-manager.md) | Fixed |
| [Commands failed through a forwarded port](commands-fail-through-a-forwarded-port.md) | Fixed |
| [During an upgrade, a node of 0.4.0 refused the `next` of a newer node](an-old-node-refuses-a-new-page-mark.md) | Fixed |
| [During an upgrade, nodes and commands handed out what 0.7.0 misreads](an-upgrade-hands-out-what-old-nodes-misread.md) | Fixed |
| [Folders that were put back brought revoked tokens back](x3-old-folders-bring-revoked-tokens-back.md) | Fixed |
| [`import` hid repeated keys, and `backup --to -` made a file](import-and-backup-mislead.md) | Fixed |
| [`locks` showed one waiter where 60 waited](locks-showed-one-waiter.md) | Fixed |
| [`locks` showed values and a token's hash](locks-show-values-and-hashes.md) | Fixed |
| [Many credentials stopped every node, at each start too](op7-many-credentials-fill-the-heap.md) | Fixed |
| [Mistyped passwords kept a token's misuse out of the trail](wrong-passwords-keep-a-misuse-out-of-the-trail.md) | Fixed |
| [Nodes kept credentials that came from wrong rows](credentials-outlive-their-wrong-rows.md) | Fixed |
| [One credential took every read of the change log](one-credential-takes-every-read-of-the-change-log.md) | Fixed |
| [One credential with a time to live locked out all later ones](x4-expiring-credential-locks-out-later-ones.md) | Fixed |
| [One tenant's kicks kept another's changes out of the trail](one-tenant-keeps-another-out-of-the-trail.md) | Fixed |
| [One tenant's slow hashes kept another's users out](one-tenants-hashes-keep-another-out.md) | Fixed |
| [`recover` from the tables alone revived a token](recover-without-a-log-revives-a-token.md) | Fixed |
| [`revoke` reported success while a cut-off node honoured the token](x2-revoke-succeeds-past-a-cut-off-node.md) | Fixed |
| [`revoke` took a refusal of its own token for a confirmation](x2-refusal-passes-for-a-confirmation.md) | Fixed |
| [Rows that were exported and imported never expired](t2-import-ends-expiry.md) | Fixed |
| [SIGTERM cut a long HTTP answer short](a-stop-cuts-a-long-answer-short.md) | Fixed |
| [Some changes left no lasting entry in the audit trail](changes-leave-no-lasting-entry.md) | Fixed |
| [Taking a right away turned committed writes into unknown ones](a-lost-right-hides-a-commit.md) | Fixed |
| [Ten minutes into an outage, tokens were refused with a wrong reason](a-long-outage-gives-tokens-a-wrong-reason.md) | Fixed |
| [Text was misread on its way to a route](text-is-misread-on-its-way-to-a-route.md) | Fixed |
| [The advice to declare seats lost hid what it costs](advice-hid-the-cost-of-an-era.md) | Fixed |
| [The alert for awaited seats could not fire for a scraper with a token of its own](op3-alert-for-awaited-seats-needs-root.md) | Fixed |
| [The chart could not start a recovered pod](the-chart-could-not-start-a-recovered-pod.md) | Fixed |
| [The first stale HTTP read on a cut-off node failed](s11-a-stale-http-read-needs-the-lock-manager.md) | Fixed |
| [The manual disagreed with itself](f6-the-manual-disagrees-with-itself.md) | Fixed |
| [The manual promised that a minority of the nodes would stop](o1-a-minority-waits-to-stop.md) | Fixed |
| [The records of keyed requests held anything, for good](records-of-keys-hold-anything-for-good.md) | Fixed |
| [The start cache stopped every command where class sharing is off](the-start-cache-stops-commands-without-sharing.md) | Fixed |
| [The status did not say that the credentials were held](the-status-omits-held-credentials.md) | Fixed |
| [The status hid that writes had stopped](the-status-hides-that-writes-have-stopped.md) | Fixed |
| [The status showed `tables -1` after a drop](tables-of-minus-one-mib.md) | Fixed |
| [The trail missed ends of tokens, a padded grant and a tenant's refusals](the-trail-misses-ends-of-tokens-and-refusals.md) | Fixed |
| [The wrong alert fired for unconfirmed credentials, and none for a crowded rack](missing-alerts.md) | Fixed |
| [`users import` refused a repeated plain entry](a-repeated-plain-entry-is-refused.md) | Fixed |
| [With a full schema, no restarted node took tokens](a-full-schema-keeps-nodes-unready.md) | Fixed |

## Brokers, users and the registry

| bug | state |
| --- | --- |
| [A broker that is cut off keeps a revoked user's devices, and a limit can be passed](a-cut-off-broker-keeps-its-devices.md) | Open |
| [A clean start does not end a session on a broker that has yet to join](a-clean-start-before-a-join-ends-nothing.md) | Open |
| [A client that fails after taking its ID has displaced the owner](a-client-that-fails-after-taking-its-id-has-displaced.md) | Open |
| [A message of QoS 2 arrives twice if its broker dies](a-dead-broker-leaves-no-receipts.md) | Open |
| [A receipt that a device has forgotten lasts until it has gone on for three seconds](a-forgotten-receipt-lasts-three-seconds.md) | Open |
| [A repeat without DUP was doubled once its device had gone on](a-late-repeat-without-dup-is-doubled.md) | Partly fixed |
| [On Aedes, an overlapping filter with QoS 0 repeats messages](a-filter-with-qos-0-repeats-messages-on-aedes.md) | Partly fixed |
| [A restore revives an open QoS 2 number](a-restore-revives-an-open-number.md) | Open |
| [Aedes's store in memory delivered a finished message of QoS 2 again](aedes-in-memory-repeats-a-finished-message.md) | Fixed |
| [After a restore that changed a seat, a broker refused everyone](b7-restore-with-another-seat.md) | An assumption |
| [After a restore, a session that release 0.6 had ended could be resumed](a-restored-mark-of-0-6-ends-nothing.md) | Fixed |
| [After `sessions stop-waiting`, a stranger can take the ID of a session that is not on record](an-unlisted-session-loses-its-id-once-the-wait-is-ended.md) | Open |
| [One broker's token reads every hash, and can displace any device](a-brokers-token-covers-whole-tables.md) | Open |
| [Without RabbitMQ's statistics, a ban left its device connected](a-ban-needs-rabbitmqs-statistics.md) | Partly fixed |
| [A broker of 0.6 erased whose a session is](an-old-broker-erases-a-sessions-user.md) | Fixed |
| [A broker that missed one clean start ignored the next](a-broker-that-missed-one-end-ignores-the-next.md) | Fixed |
| [A broker that started just after a reset doubled a message of QoS 2](a-new-broker-takes-a-live-one-for-dead-after-a-reset.md) | Fixed |
| [A broker that was behind missed a change of a user that had been undone](a-running-broker-misses-an-undone-change.md) | Fixed |
| [An era closed every device](an-era-closed-every-device.md) | Fixed |
| [An era that loses a whole epoch closes the devices of changed users](an-era-that-loses-an-epoch-closes-changed-users.md) | Open |
| [A broker that was given only the seat that a restore left behind never found the new cluster](b7-broker-knows-only-the-seat-left-behind.md) | Fixed |
| [A change of a user that was undone while its agent was down closed nothing](an-undone-change-of-a-user-is-missed.md) | Fixed |
| [A clean start that was given up hid a session from the next](an-abandoned-clean-start-hides-a-session.md) | Fixed |
| [A client ID that began with `$` escaped a denial](a-dollar-in-an-id-escapes-a-denial.md) | Fixed |
| [A client that another plugin turned away by closing its connection evicted the owner](b4-client-that-a-plugin-disconnects-evicts.md) | Fixed |
| [A client that left before its CONNACK began a session that no clean start ended](a-departed-clients-session-is-not-recorded.md) | Fixed |
| [A client that sent and left lost its message at its user's limit on sessions](b2-send-and-leave-at-the-session-limit.md) | Fixed |
| [A client whose connection another plugin had destroyed was still heard](a-destroyed-connection-goes-unnoticed.md) | Fixed |
| [A client's message passed for a broker's](a-clients-message-passes-for-a-brokers.md) | Fixed |
| [A closed connection kept its place under its user's limit on sessions](a-closed-connection-keeps-its-session-place.md) | Fixed |
| [A CONNECT that had gone, or was refused, ended a later session](a-connect-that-had-gone-ends-a-later-session.md) | Fixed |
| [A CONNECT that was refused in an outage displaced the owner later](b4-refused-in-an-outage.md) | Fixed |
| [A CONNECT whose socket had closed evicted the device's next connection](b5-closed-connect-evicts.md) | Fixed |
| [A connection that closed late left receipts that had been released](a-woken-broker-leaves-released-receipts-in-a-shared-store.md) | Fixed |
| [A crowd of devices kept a busy broker working for those that had given up](b1-a-crowd-outwaits-its-own-connects.md) | Fixed |
| [A delayed will was published although its device had gone to another broker](a-delayed-will-outlasts-a-visit-elsewhere.md) | Fixed |
| [A deleted user's connection got the roles of a later user of that name](c8-deleted-user-gets-a-later-users-roles.md) | Fixed |
| [A device stayed in a session that a broker of 0.6 had ended](an-old-brokers-clean-start-closes-nobody.md) | Fixed |
| [A device stayed in a session that had ended while its agent was down](a-device-stays-in-an-ended-session.md) | Fixed |
| [A device that had moved to another user was refused at its other broker](a-moved-device-is-refused-at-its-other-broker.md) | Fixed |
| [A device that moved to another broker with a slow backlog was refused](a-slow-backlog-makes-a-takeover-late.md) | Fixed |
| [A device that repeated slowly and without DUP had its messages of QoS 2 doubled](slow-repeats-without-dup-are-doubled.md) | Fixed |
| [A device that returned to a broker resumed an outdated session](a-device-resumes-an-outdated-session.md) | Fixed |
| [A device's next connection cut its backlog short](a-reconnect-cuts-a-backlog-short.md) | Fixed |
| [A drop of the table of clients ended a broker that may not create it](b3-dropped-table-ends-a-narrowed-broker.md) | Fixed |
| [A flooded agent told devices to try again](a-flooded-agent-refuses-takeovers.md) | Fixed |
| [A kick was forgotten while a broker was away](a-kick-is-forgotten-while-a-broker-is-away.md) | Fixed |
| [A late list after a restore revived an outdated session](a-late-list-revives-an-outdated-session.md) | Fixed |
| [A leftover stamp gave its user another's client ID](a-leftover-stamp-gives-its-user-the-id.md) | Fixed |
| [A long user name was reported as a bad client ID](b9-long-user-name.md) | Fixed |
| [A lost session kept its ID from other users if its broker did not say that it was gone](a-silent-broker-keeps-a-lost-sessions-id.md) | Fixed |
| [A lost session that had no stamp keeps its ID from other users](a-lost-unstamped-session-keeps-its-id.md) | Fixed |
| [A mark ended a later session that no adapter had seen](a-mark-ends-a-session-that-no-adapter-saw.md) | Fixed |
| [A mark ended a later session, and a restore revived an ended one](a-mark-ends-a-later-session.md) | Fixed |
| [A message of QoS 2 arrived twice though its first broker was alive, or was stopped in order](a-slow-or-stopped-broker-doubles-qos-2.md) | Fixed |
| [A message of QoS 2 that was repeated after a move arrived twice](qos-2-is-repeated-at-another-broker.md) | Fixed |
| [A message of QoS 2 was delivered twice](a-message-of-qos-2-is-delivered-twice.md) | Fixed |
| [A message of QoS 2 was dropped though no session was left to repeat it](qos-2-is-dropped-with-no-session-to-repeat-it.md) | Fixed |
| [A name with half a character failed the logins that were read with it](a-bad-name-fails-other-logins.md) | Fixed |
| [A receipt that had been released dropped a new message of QoS 2](released-receipts-drop-a-new-message.md) | Fixed |
| [A receipt that had been released or forgotten dropped a new message of QoS 2](a-receipt-outlives-its-message.md) | Fixed |
| [A refused user with a pattern locked a session's owner out](a-refused-entitled-user-locks-the-owner-out.md) | Fixed |
| [A release was given up when a column was renamed](b6-release-abandoned-after-a-rename.md) | Fixed |
| [A replaced user's password had the later user's roles for a moment](an-old-password-has-a-later-users-roles.md) | Fixed |
| [A restore discarded a session that began after the backup](a-restored-mark-ends-a-new-session.md) | Fixed |
| [A restored clean start dropped a later session's messages, on a broker without stamps](a-restored-clean-start-drops-a-later-sessions-messages.md) | Fixed |
| [A session that had lost its stamp outlived a clean start](a-session-without-its-stamp-outlives-a-clean-start.md) | Fixed |
| [A session that replaced an unstamped one without the adapter counted as ended](an-unstamped-successor-counts-as-ended.md) | Fixed |
| [A stopped Aedes left receipts of messages that it had not published](aedes-leaves-the-receipt-of-an-unpublished-message.md) | Fixed |
| [A tenant could fill a broker's heap with topics](a-tenant-fills-a-broker-with-topics.md) | Fixed |
| [A program that wrote the permissions could fill a broker's heap](a-row-of-topics-fills-a-broker.md) | Fixed |
| [A ticket of 0.7.0 resumed though the change log could not say what its user had lost](an-old-ticket-passes-unchecked.md) | Fixed |
| [A user that was deleted and inserted in one transaction kept its roles](a-user-replaced-in-one-transaction.md) | Fixed |
| [A user that was disabled and enabled again between two reads kept its connections](a-user-that-is-disabled-briefly-stays.md) | Fixed |
| [A user that was disabled and enabled while its agent was down kept its connections](a-disabling-is-missed-by-an-absent-agent.md) | Fixed |
| [A user with a binary key had no roles after it was deleted and added again](binary-key-has-no-roles-after-a-delete.md) | Fixed |
| [A user with a certificate could pass its limit on sessions](a-certificate-passes-a-session-limit.md) | Fixed |
| [A visit to a broker of 0.7.0 cost a device its backlog and its session](a-visit-to-the-last-release-costs-the-backlog.md) | Fixed |
| [After a change of authority a broker refused everyone](authority-is-read-once.md) | Fixed |
| [After a drop of the rules, a command about a limit opened every topic](a-limit-opens-every-topic-after-a-drop.md) | Fixed |
| [After a forced switch, one user got another's session](a-forced-switch-gives-a-session-away.md) | Fixed |
| [After a restore a broker refused everyone](b7-broker-refuses-all-after-a-restore.md) | Fixed |
| [After a restore, a broker kept to the seat that was left behind](b7-broker-keeps-to-the-seat-left-behind.md) | Fixed |
| [After a restore, a client ID went back to its former user](a-restore-gives-an-id-to-its-former-user.md) | Fixed |
| [After a restore, a stranger could take the ID of a session that was not listed yet](a-stranger-takes-an-unlisted-sessions-id.md) | Fixed |
| [After a restore, an ended session that had no stamp was resumed](a-restore-revives-an-unstamped-session.md) | Fixed |
| [After a restore, another user could end a session that is younger than the backup](a-stranger-ends-a-session-after-a-restore.md) | Fixed |
| [After an operator deleted a device's row, its ID could be live twice for minutes](a-deleted-row-is-found-late.md) | Fixed |
| [After `sessions forget`, a broker without stamps gave its sessions to any user](a-forgotten-broker-gives-its-sessions-away.md) | Fixed |
| [An admission that committed late was never released](b6-late-admission-is-never-released.md) | Fixed |
| [An agent that restarted with full tables closed no disabled or kicked device](a-resumption-is-judged-only-with-a-lease.md) | Fixed |
| [An audit listed a broker's sessions late](an-audit-lists-sessions-late.md) | Fixed |
| [An audit outdated the live session](an-audit-outdates-the-live-session.md) | Fixed |
| [An ended session's connection could acknowledge the next one's messages](an-ended-connection-acknowledges-for-the-next.md) | Fixed |
| [An ID stayed live twice while the memory tables were full](id-is-live-twice-while-tables-are-full.md) | Fixed |
| [An ID whose row was deleted was live twice](b3-deleted-row-is-live-twice.md) | Fixed |
| [An ID with many subscriptions could never be admitted again](b6-clean-up-too-large.md) | Fixed |
| [An import from EMQX dropped salts, tenants and roles](an-emqx-import-drops-fields.md) | Fixed |
| [An imported blank password let anybody in](an-imported-blank-password-lets-anybody-in.md) | Fixed |
| [An old backlog gave a device a message of QoS 2 twice](an-old-backlog-repeats-qos-2.md) | Fixed |
| [An overruled clean start ended its own user's session](an-overruled-clean-start-ends-its-users-session.md) | Fixed |
| [An UNSUBSCRIBE of 35,000 filters closed its device](a-large-unsubscribe-closes-its-device.md) | Fixed |
| [Another user got a device's session, or ended it](another-user-gets-a-devices-session.md) | Fixed |
| [Any user could take a session from before Twinlog](any-user-takes-a-session-with-no-stamp.md) | Fixed |
| [Any user could take another's client ID, and keys were not salted](b10-any-user-takes-any-id.md) | Fixed |
| [Backlogs behind CONNECTs filled a broker's memory](backlogs-fill-a-brokers-memory.md) | Fixed |
| [Brokers took up a table that was half restored](brokers-took-up-a-half-restored-table.md) | Fixed |
| [Clients past a user's limit on sessions evicted the owners of their IDs](c6-session-limit-evicts-owners.md) | Fixed |
| [Connected clients lost messages while Twinlog was down](b1-connected-clients-depend-on-twinlog.md) | Fixed |
| [`devices show` blamed a user that never changed, and failed without the table of users](a-gap-passes-for-a-changed-user.md) | Fixed |
| [Devices that fitted did not fit after a reset](b11-rows-grow-when-put-back.md) | Fixed |
| [Each start of a broker used up its ration of refusals](a-brokers-start-uses-up-its-refusals.md) | Fixed |
| [EMQX's PBKDF2 passed for a simple digest](emqx-pbkdf2-passes-for-a-digest.md) | Fixed |
| [EMQX's plain keys passed for digests](emqx-plain-keys-pass-for-digests.md) | Fixed |
| [Ending the wait for a broker's list gave its sessions to anybody](ending-the-wait-for-a-list-gave-sessions-away.md) | Fixed |
| [Late news of an earlier user failed a rightful login](late-news-fails-a-login.md) | Fixed |
| [No broker could be added after the last step of an upgrade](no-broker-can-be-added-after-an-upgrade.md) | Fixed |
| [One broker's token could make an administrator, and read every agent's key](a-brokers-token-makes-an-administrator.md) | Fixed |
| [One deaf device stopped the tutorial broker's evictions](b8-tutorial-broker-blocks.md) | Fixed |
| [`rotate --retire --to` dropped every device](b7-rotation-drops-every-device.md) | Fixed |
| [Rows of `mqtt_sessions` outlived their sessions](rows-outlive-expired-sessions.md) | Fixed |
| [The agent admitted an empty client ID](agent-admits-an-empty-client-id.md) | Fixed |
| [The clean-up was skipped for a device that left during a reset](b6-clean-up-skipped-after-a-reset.md) | Fixed |
| [The manual's sweep deleted every disk queue after a reset](j3-the-sweep-deletes-every-queue.md) | Fixed |
| [The stamp of a refused client kept the ID's next user out of that broker](a-refused-clients-stamp-locks-the-owner-out.md) | Fixed |
| [The users of a dropped table kept their roles](users-of-a-dropped-table-keep-their-roles.md) | Fixed |
| [Two rehashes within a second closed devices with the right password](a-second-rehash-closes-a-device.md) | Fixed |
| [While one broker's list was awaited, the others refused every new client ID](an-awaited-list-blocks-new-client-ids.md) | Fixed |
| [`devices show` loses a broker's records when it restarts](a-restart-forgets-why-devices-left.md) | Open |
| [With the table of clients dropped, every CONNECT failed](b3-dropped-clients-table.md) | Fixed |

## Artemis

| bug | state |
| --- | --- |
| [A clean start missed the queues that a scale-down of Artemis had moved](a-clean-start-misses-a-scaled-down-queue.md) | Fixed |
| [A scale-down of Artemis mishandled some backlogs](a-scale-down-mishandles-some-backlogs.md) | Partly fixed |
| [An Artemis that started again after a scale-down kept the queues that it had given away](a-broker-keeps-the-queues-that-it-scaled-down.md) | Fixed |
| [A message that is routed just after a new consumer could reach a successor](a-message-routed-in-doubt-has-no-generation.md) | Partly fixed |
| [A send that meets the end of a queue's copy is refused](a-send-meets-its-queues-replacement.md) | Partly fixed |
| [Artemis seemed to lose its sessions in a kill](artemis-seemed-to-lose-sessions-in-a-kill.md) | Not a bug |
| [On Artemis, messages that permissions hold back stay in their queue](held-back-messages-stay-in-their-queue.md) | A limit |
| [The bound on memory is not shown for long churn](the-bound-on-memory-is-not-shown-for-long-churn.md) | Open |
| [A backup refused the owner of an exclusive queue](a-backup-waits-for-its-primarys-owners.md) | Fixed |
| [A client that another plugin or a router refused had displaced the owner](b4-another-plugin-refuses-after-the-takeover.md) | Fixed |
| [A client that Artemis refused had displaced the owner](b4-refused-client-displaces-the-owner.md) | Fixed |
| [A clustered Artemis that is cut off from Twinlog keeps an ended session](a-late-broker-keeps-an-ended-session.md) | Fixed |
| [A colocated backup made a broker drop its devices in an outage](c5-colocated-backup-drops-devices.md) | Fixed |
| [A confined MQTT user deleted other users' queues](an-mqtt-filter-deletes-any-queue.md) | Fixed |
| [A confined user replaced another user's queue on other brokers](a-confined-user-replaces-anothers-queue.md) | Fixed |
| [A confined user took the name of a queue that Artemis had deleted while it was idle](a-confined-user-takes-an-idle-queues-name.md) | Fixed |
| [A CONNECT that Artemis took long over evicted the next one](b5-slow-connect-evicts.md) | Fixed |
| [A CONNECT that broke off destroyed a backlog in an Artemis cluster](a-broken-connect-draws-a-backlog.md) | Fixed |
| [A connection that came in as a guest got a user's roles, and outlived that user](a-guest-outlives-its-user.md) | Fixed |
| [A console login was checked by the JVM's oldest broker](a-console-login-asks-the-oldest-broker.md) | Fixed |
| [A consumer's end could deadlock a clustered Artemis](a-listener-deadlocks-a-clustered-artemis.md) | Fixed |
| [A declaration through a plugin of 0.6.0 counted as an operator's](an-old-plugin-declares-as-an-operator.md) | Fixed |
| [A delayed will went by old permissions](a-delayed-will-keeps-old-permissions.md) | Fixed |
| [A deleted shared queue came back, and an update was undone](a-deleted-shared-queue-comes-back.md) | Fixed |
| [A deleted user's key still logged in on a CORE acceptor](a-deleted-key-passes-a-core-login.md) | Fixed |
| [A denial for a list of roles denied nothing](a-denial-for-a-list-of-roles-denies-nothing.md) | Fixed |
| [A device that returned early found its whole backlog set aside](an-early-return-sets-a-backlog-aside.md) | Fixed |
| [A disabled user was let in over STOMP for up to a second](c9-disabled-user-is-let-in-for-a-second.md) | Fixed |
| [A former owner that waits draws half of an exclusive queue's messages](a-waiting-owner-draws-messages.md) | Fixed |
| [A group or another client ID takes a session's queue](a-group-takes-a-sessions-queue.md) | Fixed |
| [A group took the messages of a member's own subscription](a-members-own-subscription-shares-its-groups-queue.md) | Fixed |
| [A group whose members had all moved went on queueing](a-group-that-has-moved-goes-on-queueing.md) | Fixed |
| [A new durable subscription gets a deleted one's backlog](a-deleted-subscription-feeds-its-successor.md) | Fixed |
| [A new session got messages of an ended subscription](a-successor-gets-messages-under-traffic.md) | Fixed |
| [A new subscription got its predecessor's messages from a bridge](a-bridge-keeps-a-deleted-backlog.md) | Fixed |
| [A new subscription got what had entered a bridge since the deletion](a-bridge-feeds-a-subscriptions-successor.md) | Fixed |
| [A peer went on taking a queue for shut, and dropped its messages](a-peer-keeps-a-shut-filter.md) | Fixed |
| [A planned stop of Artemis erased the records of its sessions](a-stopping-artemis-erases-its-records.md) | Fixed |
| [A queue that was declared again went on dropping messages](a-redeclared-queue-keeps-dropping-messages.md) | Fixed |
| [A restart made Artemis forget that it had been out of touch](a-restart-hides-a-late-move.md) | Fixed |
| [A restart of an acceptor left client IDs taken, and a broker that answered no CONNECT](an-acceptors-stop-strands-admissions.md) | Fixed |
| [A restart of Artemis lost the wills that it held, or sent them in doubt](a-restart-loses-held-wills.md) | Fixed |
| [A restarted Artemis destroyed a queue with a paged backlog](a-restart-destroys-a-paged-backlog.md) | Fixed |
| [A restarted Artemis published the will of a device that had come back](a-restarted-artemis-publishes-a-cancelled-will.md) | Fixed |
| [A returning broker undid a later declaration](a-returning-broker-undoes-a-later-subscription.md) | Fixed |
| [A scale-down made every queue a shared one](a-scale-down-shares-every-queue.md) | Fixed |
| [A scale-down set a live backlog aside if its device had been on the peer](a-scale-down-sets-a-live-backlog-aside.md) | Fixed |
| [After a scale-down, a retired queue delivered the messages that came late](late-messages-pass-after-a-scale-down.md) | Fixed |
| [A session of 0.6.0 kept one queue with the group that has its name](a-stored-session-shares-its-groups-queue.md) | Fixed |
| [A start cache crashed the JVM on an older processor](a-start-cache-crashes-an-older-processor.md) | Fixed |
| [A subscriber at a deleted subscription's copy got its backlog](a-subscriber-revives-a-deleted-backlog.md) | Fixed |
| [A subscriber from an outage undid a later deletion](a-returning-broker-undoes-a-later-deletion.md) | Fixed |
| [A subscriber that had changed its selector lost its backlog](a-changed-selector-loses-the-backlog.md) | Fixed |
| [A subscriber that was refused delayed its queue's replacement](a-refused-subscriber-keeps-its-queue.md) | Fixed |
| [A user that was deleted, disabled or demoted went on receiving and publishing](a-deleted-user-keeps-receiving.md) | Fixed |
| [Acknowledged sends vanished when another broker declared their queue](sends-vanish-when-a-queue-is-declared-elsewhere.md) | Fixed |
| [After a crash near the end of a batch of IDs, a replaced session kept its stamp](a-replaced-session-keeps-its-stamp.md) | Fixed |
| [After a scale-down of Artemis, a granted subscription got no messages](a-scale-down-leaves-a-subscription-deaf.md) | Fixed |
| [An acceptor that was added later escaped the check of login modules](a-later-acceptor-escapes-the-check-of-modules.md) | Fixed |
| [An acceptor with no clients closed the rightful owner](b5-an-idle-acceptor-closes-the-owner.md) | Fixed |
| [An Artemis that restarted in its JVM delivered no message of QoS 1](a-restarted-artemis-keeps-a-closed-journal.md) | Fixed |
| [An ID that Artemis assigned was live twice](b3-assigned-id-is-live-twice.md) | Fixed |
| [An MQTT client that had left owned an exclusive queue for ever](an-mqtt-client-owns-a-queue-for-ever.md) | Fixed |
| [An old deletion ended a new durable subscription](an-old-deletion-ends-a-new-subscription.md) | Fixed |
| [Another connection could delete an exclusive queue that was not durable](a-rival-deletes-an-exclusive-queue.md) | Fixed |
| [Any queue with its name passed for the shared one](a-local-queue-passes-for-the-shared-one.md) | Fixed |
| [Artemis deleted a subscription whose selector began with FALSE AND](a-selector-passes-for-a-gate.md) | Fixed |
| [A retired queue with an operator's filter stayed shut after a scale-down from 0.8.0](a-scaled-down-filter-of-0-8-stays-shut.md) | Fixed |
| [Artemis dropped a message of QoS 2 whose number had been released elsewhere](a-released-number-swallows-a-message.md) | Fixed |
| [Artemis dropped the repeat of a refused send as a duplicate](a-refused-send-counts-as-a-duplicate.md) | Fixed |
| [Artemis lost a held will after a new hash and a restart](a-rehash-loses-a-held-will.md) | Fixed |
| [Artemis published a delayed will in an outage, though its device was back](a-delayed-will-is-published-in-an-outage.md) | Fixed |
| [Artemis publishes a delayed will after its password was replaced](a-delayed-will-outlasts-its-password.md) | Fixed |
| [At its user's limit on sessions, a client that another plugin refused displaced the owner](a-trial-is-left-out-at-the-session-limit.md) | Fixed |
| [Brokers of one JVM shared their logins across clusters](brokers-of-one-jvm-share-logins.md) | Fixed |
| [Colocated brokers got no backup](plugin-is-not-serializable.md) | Fixed |
| [CONNECTs slowed down under Artemis's own limit for a user](connects-slow-down-under-artemis-limit.md) | Fixed |
| [For 10 s a deleted key still got a CORE connection](a-cached-key-gets-a-connection.md) | Fixed |
| [IDs stayed taken after a broker was stopped and started in its JVM](ids-stay-taken-after-a-brokers-restart.md) | Fixed |
| [In a storm, Artemis refused one right password](one-right-password-was-refused.md) | Fixed |
| [In a storm, closes held the threads that a publish needs](b1-closes-hold-the-brokers-pool.md) | Fixed |
| [In an Artemis cluster, a group on another broker shares a session's messages](a-queues-name-is-guarded-on-one-broker.md) | Fixed |
| [In an Artemis cluster, a shared queue's copy stranded messages](a-copy-strands-a-subscribers-messages.md) | Fixed |
| [In an Artemis cluster, an ended session takes and gives messages](an-ended-session-stays-on-its-broker.md) | Fixed |
| [In an Artemis cluster, overlapping connections both died](b5-overlapping-connects-both-die.md) | Fixed |
| [Logins blocked the broker's threads](b1-logins-block-the-brokers-threads.md) | Fixed |
| [Losing one topic closed a whole OpenWire connection](a-lost-topic-closes-an-openwire-connection.md) | Fixed |
| [Losing one topic closed a whole STOMP connection](a-lost-topic-closes-a-stomp-connection.md) | Fixed |
| [On Artemis, `#` brought a CORE consumer the topics that begin with `$`](a-wildcard-brings-dollar-topics.md) | Fixed |
| [On Artemis, a crash and a restore doubled a message of QoS 2](a-crash-and-a-restore-double-qos-2.md) | Fixed |
| [On Artemis, a denial missed topics with two colons](a-denial-misses-topics-with-two-colons.md) | Fixed |
| [On Artemis, a gateway's return and a fleet's wills were slow](artemis-work-grows-with-subscriptions-and-wills.md) | Fixed |
| [On Artemis, a number that outlasted its session dropped a new message of QoS 2](a-number-outlasts-its-session-on-artemis.md) | Fixed |
| [On Artemis, a topic with a backslash was judged as another](a-backslash-escapes-a-denial.md) | Fixed |
| [On Artemis, a user could take the queue name of a device's subscription](a-queue-takes-a-subscriptions-name.md) | Fixed |
| [On Artemis, a user's queue could still block a device's subscription](a-queue-still-blocks-a-subscription.md) | Fixed |
| [On Artemis, retained messages passed by the permissions](retained-messages-pass-by-permissions.md) | Fixed |
| [One exception ended a user's logins and revocations, or a broker's reconnecting](one-failure-ends-a-brokers-logins.md) | Fixed |
| [One member's end destroys a shared subscription](one-members-end-destroys-a-shared-subscription.md) | Fixed |
| [OpenWire deletions, AMQP mirrors and management messages passed by the permissions](openwire-and-mirrors-pass-by-permissions.md) | Fixed |
| [Other files passed for Artemis's users](other-files-pass-for-artemis-users.md) | Fixed |
| [Other login modules overruled Twinlog's](other-login-modules-overrule-twinlog.md) | Fixed |
| [QoS 2 arrived twice if a restarted Artemis did not load its session](an-unloaded-session-doubles-qos-2.md) | Fixed |
| [A session that Artemis had not loaded kept its client ID for ever](an-unloaded-session-never-expires.md) | Fixed |
| [recover missed damage in the head of the log](d6-recover-misses-a-bad-identity.md) | Fixed |
| [The message of a client that sent and left was lost](b2-send-and-leave.md) | Fixed |
| [The owner of an exclusive queue lost its consumer when it reconnected](an-owner-loses-its-queue-when-it-reconnects.md) | Fixed |
| [The plugin outlived its broker](plugin-outlives-its-broker.md) | Fixed |
| [The plugin took IDs over although `allowLinkStealing` was false](b5-link-stealing-is-forbidden.md) | Fixed |
| [The upgrade of Artemis's plugin undid updates of shared queues](an-upgrade-undoes-a-queues-update.md) | Fixed |
| [Two races could leave Artemis with a missing or half-written jar](builds-race-for-the-artemis-jars.md) | Fixed |
| [Under Artemis's graceful shutdown, QoS 2 got no answer and the stop never ended](a-graceful-stop-of-artemis-ignores-qos-2.md) | Fixed |
| [Without epoll, a CONNECT whose socket had closed evicted the device's next connection](c4-closed-connect-evicts-without-epoll.md) | Fixed |
| [Without link stealing, a broker's pause let a second client evict the first](c3-pause-lets-a-second-client-evict-the-first.md) | Fixed |
| [Without link stealing, another broker refused a device that had just disconnected](c2-id-is-refused-after-a-disconnect.md) | Fixed |

## Aedes

| bug | state |
| --- | --- |
| [A discard that was held up on its way to Redis reached the next session](a-held-up-discard-reaches-the-next-session.md) | Fixed |
| [A held retained message overwrote a newer one](a-held-retained-message-overwrites-a-newer-one.md) | Fixed |
| [A hook that replaced its payload misdated a held retained message](a-replaced-payload-misdates-a-retained-message.md) | Fixed |
| [A late write reached the next session in a shared store that has no conditional writes](a-store-without-scripts-takes-a-late-discard.md) | Fixed |
| [A new Aedes on Redis locked out devices that connected together](aedes-on-redis-locks-devices-out.md) | Fixed |
| [A repeated SUBSCRIBE of many filters stalled Aedes](a-repeated-large-subscribe-stalls-aedes.md) | Fixed |
| [A restart of Redis locks client IDs out of an Aedes](a-redis-restart-locks-ids-out.md) | Fixed |
| [Aedes closed a device that published before its CONNACK](aedes-closes-a-device-that-publishes-early.md) | Fixed |
| [Aedes closed a returned device at every CONNECT](aedes-closes-a-returned-device.md) | Fixed |
| [Aedes dropped a message of QoS 2 whose number had been released elsewhere](aedes-drops-a-message-whose-number-was-released-elsewhere.md) | Fixed |
| [Aedes dropped a message that another had overtaken](aedes-drops-an-overtaken-message.md) | Fixed |
| [Aedes delivered one client's messages out of their order](aedes-reorders-a-clients-messages.md) | Fixed |
| [Aedes exited when it swept up a will on a denied topic](aedes-exits-on-an-old-will.md) | Fixed |
| [Aedes gave a returned device a message of QoS 2 again, as a new one](aedes-repeats-qos-2-in-a-new-session.md) | Fixed |
| [Aedes lost the messages of a device that left before its CONNACK](aedes-drops-a-departed-clients-messages.md) | Fixed |
| [Aedes published the messages of a CONNECT that it had refused](aedes-publishes-for-a-refused-connect.md) | Fixed |
| [Aedes published the will of a revoked password](aedes-publishes-a-revoked-will.md) | Fixed |
| [Aedes publishes the messages behind a CONNECT twice](aedes-publishes-early-messages-twice.md) | Fixed |
| [Aedes resumed a session that a clean start had ended](aedes-resumes-an-ended-session.md) | Fixed |
| [Aedes retained the older of two values](an-older-retained-value-wins.md) | Fixed |
| [After a message with the number 0, a device that had left kept its place](packet-number-0-keeps-a-place.md) | Fixed |
| [After a start with `storedClients`, each returning device needed a disk commit](a-list-unstamps-every-session.md) | Fixed |
| [An Aedes on Redis could exit when that failed while it handled a will](aedes-exits-when-redis-fails-on-a-will.md) | Fixed |
| [An Aedes that was killed between storing a message and publishing it had the repeat dropped](a-killed-aedes-leaves-an-unpublished-number.md) | Fixed |
| [An asynchronous hook lost a will in an outage](an-asynchronous-hook-loses-a-will.md) | Fixed |
| [An ended session's queue survived on Redis](an-ended-queue-survives-on-redis.md) | Fixed |
| [`brokers finish-upgrade` did not see an old adapter behind a new agent](an-upgrade-misses-an-old-adapter.md) | Fixed |
| [By default, the messages that Aedes set aside were gone](aedes-drops-what-it-sets-aside.md) | Fixed |
| [Discarding a session on Redis spoils other devices' messages, and the ID's next session](a-discard-spoils-other-sessions-on-redis.md) | Fixed |
| [During an upgrade, an adapter of 0.7.0 destroyed a returning device's messages](an-older-adapter-destroys-a-backlog.md) | Fixed |
| [In an Aedes cluster, overlapping connects both died](overlapping-connects-both-die-on-aedes.md) | Fixed |
| [No clean start ends a session that Aedes stored before it had the adapter](aedes-lists-no-older-sessions.md) | Fixed |
| [On Aedes, a backlog hid that a client had left](a-backlog-hides-that-a-client-has-left.md) | Fixed |
| [On Aedes, a client published under another user's ID by leaving early](a-leaver-publishes-under-a-taken-id.md) | Fixed |
| [On Aedes, a permission for `+/#` did not cover the filter `#`](aedes-refuses-a-filter-that-is-covered.md) | Fixed |
| [On Aedes, a refused CONNECT kept its ID from other users](a-refused-connect-keeps-its-id.md) | Fixed |
| [On Aedes, a will was judged before the program's `preConnect` had changed it](a-will-is-judged-before-its-hook.md) | Fixed |
| [On MongoDB, discarding a long queue outlasted the CONNECT](a-long-queue-on-mongodb-outlasts-a-connect.md) | Fixed |
| [On Redis, a message of QoS 2 arrived twice if its session went to another user](a-change-of-user-repeats-a-message-of-qos-2.md) | Fixed |
| [On Redis, an ended session swallowed the next one's message of QoS 2](an-ended-session-swallows-a-message-of-qos-2.md) | Fixed |
| [On Redis, the rest of a long backlog went to a device that had no such subscription](aedes-judges-one-page-of-a-backlog.md) | Fixed |
| [One change of permissions cut an adapter off for good](many-topics-cut-an-adapter-off.md) | Fixed |
| [The wills of a dead Aedes pass by denials and revocations](a-dead-aedes-leaves-unchecked-wills.md) | Fixed |
| [Two Aedes published a dead one's will after an outage](two-brokers-publish-one-will-after-an-outage.md) | Fixed |
| [With auto-pipelining, Aedes on Redis refused every lasting session](auto-pipelining-refuses-lasting-sessions.md) | Fixed |
| [With release 12 of the store for Redis, a message for two filters could be lost](an-overlapping-filter-loses-a-queued-message.md) | Fixed |
| [After a kill of an Aedes on Redis, new messages overtook the repeated ones](new-messages-overtake-repeats-on-redis.md) | Fixed |
| [On Aedes, a session with two overlapping filters lost messages](overlapping-filters-lose-messages-on-aedes.md) | Fixed |
| [On Redis, a message of QoS 2 was doubled if its sender left while the agent was away](a-publication-after-its-sender-left-was-not-noted.md) | Fixed |
| [A device that is displaced while its agent is down stays, if its successor has left](a-displacement-is-forgotten-while-an-agent-is-down.md) | Open |

## RabbitMQ

| bug | state |
| --- | --- |
| [A RabbitMQ session that cannot be listed locks its device out after a loss](an-unlistable-session-is-stuck-after-a-loss.md) | Partly fixed |
| [Another user took a session while its node of RabbitMQ was down](a-stopped-rabbitmq-node-hides-its-sessions.md) | Partly fixed |
| [Another user took a session while its node of RabbitMQ was starting](a-starting-rabbitmq-node-hides-its-sessions.md) | Partly fixed |
| [An heir was refused while any node of RabbitMQ was down](a-stopped-rabbitmq-node-locks-heirs-out.md) | Fixed |
| [RabbitMQ refuses a very long client ID](a-very-long-id-is-refused-on-rabbitmq.md) | Open |
| [`brokers finish-upgrade` does not see an agent of 0.7.0 that serves RabbitMQ](an-upgrade-misses-an-old-agent-for-rabbitmq.md) | Open |
| [An agent's new credential closed all of RabbitMQ's connections](a-new-credential-closes-rabbitmqs-connections.md) | Fixed |
| [On RabbitMQ, a client ID gave another user's topics](a-rabbitmq-client-id-gives-anothers-topics.md) | Fixed |
| [On RabbitMQ, a connection from before the agent started kept a shorter name's topics](a-restarted-agent-misses-a-shorter-name.md) | Fixed |
| [On RabbitMQ, a first wildcard gave the topics that begin with `$`](rabbitmq-wildcards-allow-dollar-topics.md) | Fixed |
| [On RabbitMQ, a first wildcard got `$` topics that no permission named at the time](rabbitmq-wildcards-get-unnamed-dollar-topics.md) | Fixed |
| [On RabbitMQ, a question waited in an outage after its user had changed](rabbitmq-questions-wait-after-a-change.md) | Fixed |
| [On RabbitMQ, a restore or a second RabbitMQ gave a session to another user](a-wrong-record-gives-away-a-rabbitmq-session.md) | Fixed |
| [On RabbitMQ, a right that ended by a gain went on](a-gain-takes-a-right-on-rabbitmq.md) | Fixed |
| [On RabbitMQ, a session kept subscriptions that its user could not have](a-rabbitmq-session-keeps-forbidden-subscriptions.md) | Fixed |
| [On RabbitMQ, a session passed on the topics that its user had lost](a-rabbitmq-session-passes-on-lost-topics.md) | Fixed |
| [On RabbitMQ, a session whose ID had no record was open to other users](an-unrecorded-rabbitmq-session-is-open-to-others.md) | Fixed |
| [On RabbitMQ, a user went on with the rights that it had lost](a-disabled-rabbitmq-user-goes-on-receiving.md) | Fixed |
| [On RabbitMQ, a user with `#` got another's `$` topic by subscribing again](rabbitmq-keeps-the-answer-for-a-wildcard.md) | Fixed |
| [On RabbitMQ, a user with `#` reaches `$` topics over AMQP](amqp-reaches-dollar-topics-on-rabbitmq.md) | Fixed |
| [On RabbitMQ, client IDs that were not UTF-8 passed for each other](rabbitmq-ids-that-are-not-text-collide.md) | Fixed |
| [On RabbitMQ, disabling a user that used another's ID locked that device out](a-disabled-user-keeps-a-rabbitmq-id.md) | Fixed |
| [On RabbitMQ, dots, Sparkplug and the header `CC` passed by the permissions](rabbitmq-keys-escape-denials.md) | Fixed |
| [On RabbitMQ, one login of another user locked a device out](one-login-locks-a-rabbitmq-device-out.md) | Fixed |
| [On RabbitMQ, one odd topic locked its device out, and two others could not be taken away](one-odd-binding-stops-every-sweep.md) | Fixed |
| [On RabbitMQ, one user's loss ended another's subscription](rabbitmq-judges-a-session-by-another-user.md) | Fixed |
| [On RabbitMQ, publishes waited behind other devices' logins](rabbitmq-publishes-wait-behind-logins.md) | Fixed |
| [On RabbitMQ, the answer about a shorter name was late or old](rabbitmq-questions-wait-for-shorter-names.md) | Fixed |
| [On RabbitMQ, the first permission took every queue, and delayed wills were lost](the-first-permission-takes-rabbitmqs-queues.md) | Fixed |
| [On RabbitMQ, the topics of the tenant `a.b` lay within those of `a`](rabbitmq-tenants-with-dots-overlap.md) | Fixed |
| [RabbitMQ kept connections that it had yet to list, and banned ones](rabbitmq-keeps-what-it-has-yet-to-list.md) | Fixed |

## Tests and benchmarks

| bug | state |
| --- | --- |
| [A paused node answered once more](a-paused-node-answered-once-more.md) | Fixed |
| [A seed waited for a command that its operator never gave](a-seed-waited-for-an-operator.md) | Fixed |
| [A test probed one HTTP thread, and wrote through another](a-test-probed-another-thread.md) | Fixed |
| [A test waited for a version from before its first backup](a-test-awaited-a-version-before-its-backup.md) | Fixed |
| [An emptied folder that kept `lost+found` was then refused](d7-emptied-volume-is-refused.md) | Fixed |
| [Batched delivery sent more appends than its test first allowed](f4-a-spare-follower-gets-every-append.md) | Fixed |
| [Five simulated tests passed only in some orders of events](five-tests-pass-by-their-seed.md) | Fixed |
| [Four checks of the simulator excused too much](f5-checks-that-excused-too-much.md) | Fixed |
| [Four tests passed only on most seeds](f7-tests-that-pass-by-their-seed.md) | Fixed |
| [No test guarded the row cache's gate, or a bucket's second look at the directory](f5-rules-that-no-test-guarded.md) | Fixed |
| [No test saw the expiry clock keep an earlier lock manager's samples](f5-samples-of-an-earlier-lock-manager.md) | Fixed |
| [Seeds that blamed the product for a right answer](two-seeds-blamed-a-right-answer.md) | Fixed |
| [The brokers of earlier tests audited a later one's sessions](brokers-of-earlier-tests-audit-a-later-ones-sessions.md) | Fixed |
| [The fault runner passed a run in which it had skipped scenarios](f5-a-run-passes-with-skipped-scenarios.md) | Fixed |
| [The seeds lacked several faults, and guarded only feature level 2](f5-faults-that-no-seed-had.md) | Fixed |
| [The test of a starved loop had been made easier](f4-a-starved-loop-was-made-later.md) | Fixed |
| [The wave left some answers unchecked at a reset, and passed](f5-answers-beside-an-erased-call-go-unchecked.md) | Fixed |
| [Two checks of the simulator excused more than they meant to](two-excuses-were-too-wide.md) | Fixed |
| [Two tests with deadlines were crowded out by other tests](tests-with-deadlines-were-crowded-out.md) | Fixed |

## Seen only once

| bug | state |
| --- | --- |
| [A lease ended in `detour`, and a node was slow in `new-addresses`](a-lease-ended-in-a-detour.md) | Open |
| [Late calls of the wave showed as `wrong_epoch`](late-calls-of-the-wave-show-as-wrong-epoch.md) | Open |
| [Leases and rows went late under faults](leases-and-rows-went-late-under-faults.md) | Open |
| [The crowd once took a node past its memory](f3-the-crowd-passes-its-memory.md) | Partly fixed |
| [The wave once collapsed for a minute, with no fault](the-wave-once-collapsed-for-a-minute.md) | Open |
| [Copies of keyed calls ended as unknown in a healthy cluster](keyed-copies-end-unknown-in-a-healthy-cluster.md) | Fixed |
