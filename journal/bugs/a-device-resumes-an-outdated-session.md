# A device that returned to a broker resumed an outdated session

**How it showed.** A device moved to a broker with another store, unsubscribed there, and came back. It was told that its session was present, and got messages that were published after it had unsubscribed.

**Cause.** Each store that a device had visited kept a session of its own, and only a clean start ended one.

**Fix.** An ID has [one live session](../one-live-session.md), in the store where its device last connected. Any other is outdated: it stops queueing, and is never resumed. Its backlog is delivered if the device subscribes to it again, and is otherwise set aside with a warning.

**Cost.** A disk commit for each move between stores. A device that returns must subscribe again.

**Test.** `SessionsTest.aDeviceThatReturnsFromAnotherBrokerResumesNoOutdatedSession`, `SessionRuleTest.inEveryShortHistoryOnlyTheLiveSessionIsResumedAndOnlyByItsUser`; `MovingDevicesTest` on Artemis; `adapters/test/moves.test.js`.
