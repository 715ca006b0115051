# A bug in the check of a request could stop the nodes

- **Found by:** a review.
- **How it showed:** It was not seen in use. An exception while a call or a prepared program was checked left the worker, which stops the node, and the client then sends the call to the next one.
- **Cause:** Only the run itself was guarded.
- **Fix:** The checks are guarded too, and that call fails with `internal`.
- **Test:** `GuardsTest`
- **Not solved, or tried in vain:** Two further guards were not built. One would refuse large calls while the heap is nearly full. The other would hold back large resent calls until a node is spare, which would make them time out whenever one of three nodes stays down.
