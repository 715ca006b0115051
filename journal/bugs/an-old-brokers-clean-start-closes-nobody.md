# A device stayed in a session that a broker of 0.6 had ended

**Found by** an independent test of the brokers' upgrade.

**How it showed.** While a device's agent was being replaced, a client made a clean start with its ID on a broker of 0.6.0, and left. The device stayed connected, and later lost two acknowledged messages with its session.

**Cause.** [A connection that is back](a-device-stays-in-an-ended-session.md) looked only at the times of clean starts. That release leaves a mark with no time.

**Fix.** It now judges its session as an admission does, by the mark if there is no time.

**Cost.** An Aedes adapter of 0.6 lets a clean start in without discarding a marked session. Nothing tells that older mark from a later one, so such a client must also connect again when its agent restarts.

**Test.** `BrokerTest.aConnectionIsClosedIfABrokerOf06HasEndedItsSession`.
