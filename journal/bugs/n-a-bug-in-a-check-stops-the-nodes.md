# A bug in the check of a request could stop the nodes

- **Found by:** a review.
- **How it showed:** It was not seen in use. An exception while a call or a prepared program was checked left the worker, which stops the node, and the client then sends the call to the next one.
- **Cause:** Only the run itself was guarded.
- **Fix:** The checks are guarded too, and that call fails with `internal`.
- **Test:** `GuardsTest`
