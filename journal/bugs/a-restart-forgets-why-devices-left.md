# `devices show` loses a broker's records when it restarts

**Open.** Found by a review of the known limits.

**How it shows.** After a plugin or an agent has restarted, the command knows none of its earlier refusals and disconnections. It does say for how long each broker has been up.

**Why it is open.** The records are [only in the heap](../device-history.md), so that a flood of failed logins writes nothing and an outage can be recorded. An agent has no folder, so keeping them needs either a new one or writes to Twinlog. Neither was built.

**Test.** `BrokerTest.aBrokerStillSaysWhyItRefusedADeviceAfterARestart`, which is expected to fail.
