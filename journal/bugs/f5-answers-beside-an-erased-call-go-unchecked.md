# The wave leaves some answers unchecked at a reset, and passes (open)

- **Found by** a review of the fault runner. One full run had 623 such answers, which it counts as `uncheckedAnswers`.
- **How it showed.** Once a call on a device has been erased, `Ledger` accepts any answer about that device from the same epoch, even an impossible one. An unknown outcome does the same, but already fails the run.
- **Cause.** The erased call may or may not have run, and the ledger keeps only one state for each device.
- **Fix.** None was tried. Failing such a run is no fix, since a sound cluster erases calls at any reset under load. The ledger would have to follow every state that is possible.
- **Test.** None yet. A first draft did not show the bug.
