# A message of QoS 2 was dropped though no session was left to repeat it

- **Found by** an independent test with a real broker.
- **How it showed.** A device of MQTT 5 connected with neither a clean start nor a session expiry, sent a message of QoS 2, and closed before its CONNACK. The message never arrived. Its next CONNACK said that there was no session, so the device had to forget the message.
- **Cause.** [The fix for doubled messages](a-message-of-qos-2-is-delivered-twice.md) expected a repeat from every client with no clean start. In MQTT 5 only the expiry says whether a session goes on.
- **Fix.** If the packets are delivered under the client's own ID, and its session ends with them, they all go to Artemis.
- **Cost.** As in Artemis alone, a device that repeats a message after its session has ended is heard twice.
- **What stays.** Under a made-up ID such a message is still left out. The real session lives on, so the device may repeat it. It was never acknowledged.
- **Test.** `DepartedClientsTest.aMessageOfQos2IsDeliveredIfItsSessionEndsWithItsConnection`
