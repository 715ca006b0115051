# A step's handle gave another row's value

**Found by** an independent test of the clients.

**How it showed.** In `transact`, `h = tx.delete(a); tx.get(x); tx.put(b); tx.put(c, h.column("value"))` committed with the value of `b`. A handle of other `Steps`, and `Result.row`, were alike.

**Cause.** A handle was a bare step number, and each round trip numbers its steps from zero.

**Fix.** A reference carries the identity of its `Steps`, and `References` refuses a foreign one when the program is built. A result compares the handle's step with the one that its own program has at that number.

**Test.** `HandlesTest`.

**Cost.** One walk over each program that is built. A handle from before a read is refused and not made to work, since the write may not have run yet and returns no row.
