# A CONNECT that had gone, or was refused, ended a later session

**Found by** an independent test of the brokers.

**How it showed.** Aedes refused a clean start while its agent was paused or cut off, or was itself paused while the device gave up. The device went to another broker. The admission ran later, dropped the device there, and ended its session with acknowledged messages. A client that was refused for its will did the same.

**Cause.** `admit` did everything in one request, which the agent dated when it read it, and which could not be taken back. Open releases kept the agent from reading. Aedes hears of a close one poll after the CONNECT, and not at all behind unread bytes.

**Fix.** An adapter takes the steps that Artemis takes. `check` changes nothing. The adapter then judges the will, looks at the socket, and sends `take` with the time since the CONNECT, or `withdraw`. Only `record` ends sessions, and only while the connection has its ID.
The registry remembers which version it had seen when, so a backdated arrival displaces no later owner. A clean start that has waited over 5 s is refused if a session has begun meanwhile, which covers a link that died with no close. The agent dates a plain `admit` by when it last knew its socket to be empty. Requests about a held connection no longer count towards the 4,096.
[A client that fails after it has taken its ID](a-client-that-fails-after-taking-its-id-has-displaced.md) is a bug of its own.

**Cost.** Two local round trips for each CONNECT on Aedes in place of one, or four with a session, and a read of the store for each clean start. This was not timed. The adapter needs an agent of this release.

**Test.** "a clean start that closed during the broker's pause…" and "…refused for its will…" in `adapters/test/scenarios.test.js`; "but a clean start that timed out…" in `lost-answers.test.js`; `BrokerTest.aCleanStartThatWaitedLongEndsNoSessionThatBeganMeanwhile`; `AgentTest.aSetOfTopicsIsSentOnceAndAWithdrawnAdmissionTakesNoId`.
