# The lead stayed in a lossy zone once every other had given it up

- **Found by** an independent test of the rule for zones.
- **How it showed.** On three seats, the lock manager's connections stalled three times, with 35 s of health between. The third time the lead stayed, though both other nodes were well, and three calls in five were late.
- **Cause.** A node that left the lead for its zone's stalls counted as a sick machine, and no sick leader hands over to one of those for ten minutes.
- **Fix.** A leader that leaves for its zone's stalls may choose such a node after 30 s, though last. The lead cannot circle by that, since the rule is off [where all hosts stall](stalling-hosts-pass-the-lead-around.md).
- **Cost.** The lead may go to a machine that is sick in a way that shows only when it leads. It then leaves again.
- **Test.** `FalteringZoneTest.theLeadGoesBackToAZoneThatItLeftAndThatHasLongBeenWell`.
