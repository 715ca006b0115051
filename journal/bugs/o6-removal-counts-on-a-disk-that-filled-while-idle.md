# A removal counted on a disk that filled while idle

- **Found by** a review.
- **How it showed.** In the simulator, with no load, the removal of a sound seat began beside a full one.
- **Cause.** A disk finds out that it is full only at its next write.
- **Fix.** The leader first appends an empty entry, and counts only the disks that have flushed it.
- **Test.** `SeatOrdersTest.aDiskThatFilledWhileIdleDoesNotCountEither`
- **Cost.** A change of seats takes one more entry and up to a beacon's period longer.
