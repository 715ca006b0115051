# A switch left a refusal in the trail, and `audit --follow` gave up at its start

**Fixed.** Both were seen by an independent test of the standby.

- **The refusal.** A plain switch left a refused `change site`. The link had read the site's record, the order changed it, and the link's next step failed its check. Every failed change of a site was noted.
  A link's step is no order, so now only a missing right is noted of it. `StandbysTrailTest.aLinksStepThatLostToAnOrderIsNoRefusal`
- **The follower.** It exited with 5 when nodes died at its start, since its first calls were not repeated, so that a wrong address fails soon.
  It now waits as soon as any node has greeted it. `StrangerNodeTest.aFollowerOfTheTrailWaitsOutAnOutageAtItsStart`
- **Cost.** None.
