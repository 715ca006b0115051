# `audit` failed beside a starting node

**Fixed.**

- **Found by** a run of CI, in `StrangerNodeTest.theTrailIsReadWhicheverNodeAnswersFirst`.
- **How it showed.** A read of the trail failed with "this node has yet to load its disk tables", though the seat was ready.
- **Cause.** The client asks whichever node answers first. It went on to the lock manager only from a replica that was already following, and a starting node may know of no lock manager.
- **Fix.** It also goes on from a node that has yet to load, and then asks each seat in turn. That costs two more round trips in that case.
- **Test.** `StrangerNodeTest.theTrailIsReadThoughTheNodeThatAnswersHasYetToLoad`.
