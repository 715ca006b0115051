# `revoke` reported success while a cut-off node honoured the token

**Found by** an independent test of rights.

**How it showed.** A minute later that node still served stale reads to it.

**Cause.** The command only slept for three of the nodes' reading periods.

**Fix.** Commands that take a right away ask every seat whether it has obeyed the change, and fail with the names of those that have not (`Confirmations`). The cut-off node itself cannot know, and its stale reads are promised for any length of time.

**Test.** `RevocationTest.theCommandFailsAndNamesASeatThatHasNotConfirmed`.

**Cost.** They also fail while a seat is merely stopped, since that looks the same. Read replicas are in no roster, and nodes of 0.4.0 cannot be asked.
