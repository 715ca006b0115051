# A device that repeated slowly and without DUP had its messages of QoS 2 doubled

**Found by** an independent test of [the end of a receipt](../when-a-receipt-ends.md), which had caused it. No release had it.

**How it showed.** MQTT.js 5.10 had 20 open messages, and came back to the same Aedes with a round trip of 300 ms. The 15 that it repeated more than 3 s after its CONNACK were published twice.

**Cause.** That client repeats one message at a time, and sets no DUP. Only a PUBLISH with DUP, or the PUBREL of a number that had not been sent again, counted as a repeat. So the device seemed to have gone on, and the adapter cleared its numbers from the store. `Receipts` in Java had the same rule, and did not pass them on.

**Fix.** Until the device has gone on, a message that equals an inherited receipt counts as a repeat, and so does its PUBREL. Another message under that number does not. [One case is left](a-late-repeat-without-dup-is-doubled.md).

**Cost.** The adapter takes a second digest of a message whose number is inherited.

**Tests.** "has messages delivered once on ... that it repeats slowly, one by one and without DUP" in `moves.test.js`, and `ReceiptsTest.aDeviceThatRepeatsOneByOneWithoutTheFlagHasNotGoneOn`.
