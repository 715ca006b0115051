# On Artemis, a denial missed topics with two colons

**Found by** an independent test of Artemis.

**How it showed.** A user that was denied `nodes/+/key` subscribed to `nodes/fd00::17/key`, and got its retained message.

**Cause.** Artemis reads such a topic as `ADDRESS::QUEUE`, and the plugin judged only the address.

**Fix.** The whole topic is judged too: in the SUBSCRIBE packet, since Artemis has cut it before any check; at a publish; and at each delivery.

**Cost.** None.

**Test.** `ProtocolRulesTest.aDeniedTopicWithTwoColonsDoesNotComeWithItsFirstPart` and `theBrokerJudgesGeneratedTopicsAsTheRulesDo`.
