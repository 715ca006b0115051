# While one broker's list was awaited, the others refused every new client ID

**How it showed.** An Aedes joined with 20,000 sessions in Redis. For the 11 s that its list took, another broker refused 27 of 28 devices, though they kept no session. With a store that cannot be listed, that never ended.

**Cause.** Only a whole list could say that a broker has no session for an ID.

**Fix.** An admission asks each awaited broker about its one ID, by the rows that serve handovers. That broker looks it up, and stamps and lists what it finds. The same run now refuses none. Lists also go eight batches at a time.

**Cost.** While a broker is awaited, each admission reads its row once more, and one with no known owner waits for the answers.

**What no fix can do.** A broker that is down, or has no way to look a session up, shows the same to the others whether it has a session for the ID or not. To admit a device is then to risk giving away another user's ID, with the topics that go with it, and a device that keeps no session does that too. So the refusal names the brokers and the command that accepts the risk.

**Test.** `SessionsTest.aBrokerThatIsAwaitedIsAskedAboutEachIdThatHasNoKnownOwner`, and the first and last tests of `older-sessions.test.js`.
The adapter's tests used to retry every CONNACK 3, which would have hidden a return of this bug. A count over all of them found 33 such refusals, each just after a restore. They now retry only within 30 s of a fault.
