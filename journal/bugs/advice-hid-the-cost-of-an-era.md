# The advice to declare seats lost hid what it costs

**Fixed.** **Found by** an independent test of the operator's tools.

**How it showed.** The status said that `seats lost` loses nothing. It then barred every token but root's, and brokers closed their devices.

**Cause.** The nodes cannot prove that no revocation or change of a user was lost, so both follow from the era.

**Fix.** The advice names these costs. They remain, and waiting for the seats avoids them.

**Test.** `OldDiskTest`.
