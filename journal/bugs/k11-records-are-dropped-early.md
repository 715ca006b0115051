# A client that is away for 2 s loses its outcomes when others fill the room (open)

- **Found by** seed 8181009498. The guarantees then gained this case, and the simulator's model an excuse for it.
- **How it showed.** A client with no connection for a few seconds gets `unknown_outcome` for a commit, where the promise had been two minutes.
- **Cause.** Once unconfirmed results take half of their room, `SessionKeeper.dropTheLongGone` drops every such client that holds any, however little.
- **Fix.** None was tried. Keeping all records would let dead clients stop every live writer.
- **Test.** `ExactlyOnceTest.aCommitIsReportedAfterAShortAbsenceThoughOthersFillTheRoomForRecords`, which is expected to fail. `SchemaChurn` has lost its excuse, under which one dropped record covered every client of a run.
