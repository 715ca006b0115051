# A visit to a broker of 0.7.0 cost a device its backlog and its session

**Fixed** before any release had it.

**How it showed.** During an upgrade, a device went from a new Artemis to one of 0.7.0. Back on the new one, it found its whole backlog set aside. If it stayed, it was told of no session once that broker had been upgraded.

**Cause.** A broker of 0.7.0 leaves `last` empty if all other holders are listed as stamped, as a new Artemis is. Such a row made both sessions outdated, and gave the move no time. Nor does 0.7.0 renew `begunAt` for a broker that is listed already.

**Fix.** `Sessions.holdersIn` takes the one holder that is not stamped for the last. Where the row has no time for a move, `EndedSessions` gives the version of its change.

**Cost.** None.

**Tests.** `RetiredQueuesTest.aBacklogOutlastsAReturnToABrokerOfTheLastRelease` and `aSessionOnThatBrokerOutlastsItsUpgrade`.
