# A dead leader's last report cost a disk its vote

- **Found by** seed 13000001227.
- **How it showed.** Two of three machines rebooted, and the leader lost power just after they had heard it. It was declared lost at once. One of the two began an era, and then set its files aside "because the cluster has gone on without that". One voter was left, so `seats lost` never finished, and the cluster could go on only with the lost seat or `twinlog recover`. It also showed on real processes, with `--silence-ms 1500`.
- **Cause.** `Crossing.isStranded` looks for a leader with a majority outside the era. It took any report of the last four silences, so the lost leader's last one counted, with that of the follower that had yet to hear of the era.
- **Fix.** Only reports that were made after the disk had stored the era count.
- **Elsewhere.** `Crossing.isNeedless` reads such reports too, but only puts an era off until they are old. A barred disk is also rebuilt on a leader's report, but has no vote to lose.
- **Test.** `LostLeaderTest`.
- **Cost.** A disk that really is stranded waits for one more round of beacons.
