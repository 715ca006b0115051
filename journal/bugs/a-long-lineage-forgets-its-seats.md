# After 31 amendments, the era of former seats prevailed

- **Found by** a review of the fix for [a restored founder](restored-founder-overrules-the-majority.md).
- **How it showed.** A seat went on alone from a folder from before the cluster grew, and reset or changed its seats 40 times. When the intact majority met it again, they gave up their history.
- **Cause.** A `Lineage` kept its last 32 marks. Once those were all later than the other side's change of seats, nothing showed that it lacked that change.
- **Fix.** It also keeps the mark of every change of seats. The list ends the header and the beacon, where 0.5.0 ignores it. For older folders it begins with the 32 marks that they have.
- **Test.** `OldMachinesTest.formerSeatsDoNotPrevailHoweverOftenTheirConfigHasChanged`
- **Cost.** About 7 bytes for each change, in the header, and in beacons until two nodes are seen to follow one history.
- **Rejected.** Keeping every mark needs no new field, but a node that restarts in a loop would grow the beacons without end.
