# An agent that restarted with full tables closed no disabled or kicked device

**Found by** an independent test of the brokers.

**How it showed.** Both devices were still connected 20 s later, and got messages.

**Cause.** A resumption waited for the registry's lease and for its own row, and its listener heard nothing until then.

**Fix.** A resumption needs only reads. It is answered once its row is back or has to wait, and follows its user and the kicks from then on.

**Cost.** A device that was displaced meanwhile may get an answer and then a `close`, in place of a denial.

**Test.** `FullTablesTest`.
