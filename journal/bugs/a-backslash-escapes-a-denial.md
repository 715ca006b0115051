# On Artemis, a topic with a backslash was judged as another

The user `corp\ada` could subscribe to `locks/corp\ada` although `locks/%u/#` was denied, and could not use its allowed `homes/%u/#`. With a dot in the topic, both were right.

**Cause.** Artemis doubles a backslash as it makes an address. On the way back it undoes that only if the address has an escaped dot or wildcard, and otherwise doubles it again.

**Fix.** Four backslashes count as one, if that topic gives the same address. It costs one more search of each topic.

**Test.** `FleetRulesTest.aBackslashInATopicIsJudgedAsItWasSent`.
