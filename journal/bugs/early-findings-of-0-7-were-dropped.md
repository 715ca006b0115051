# A lock manager dropped the early findings of a node of 0.7.0

- **How it showed.** During a rolling upgrade the lock manager logged `Dropped a message ...: there is no note of kind 2`.
- **Cause.** That kind was removed with the support for release 0.5. But 0.7.0 sends it too, for a full comparison of which it has seen the disk log's mark and no step yet. A node that has restarted may never see one.
- **Harm.** No data was at risk, since such findings have no digests. `twinlog verify` would call that node silent, and not catching up or found to differ. And the node got no verdict, so it repeated itself four times a second until it was upgraded. These were read from the code.
- **Fix.** The kind is read again, with unknown origins.
- **Test.** `EncodingTest.theFindingsOfRelease07BeforeItsFirstStep`. No run of two releases has confirmed the fix.
