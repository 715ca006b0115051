# On Artemis, retained messages passed by the permissions

An independent test with two brokers found four ways.

| a user | could | test in `FleetRulesTest` |
| --- | --- | --- |
| Retained a message on `own/a::invoices` | Replace all three messages of the foreign queue `invoices` with its own | `aRetainedMessageCannotReplaceThoseOfAForeignQueue` |
| Had only denials, and published to `$sys/mqtt/retain/TOPIC` | Forge the retained message of a denied topic | `aDenialCoversTheQueueThatKeepsATopicsRetainedMessage` |
| Made the queue `ID.FILTER` on its own address, and subscribed to the filter | Read the retained messages of a forbidden filter | `aQueueWithTheNameOfASubscriptionBringsNoForbiddenRetainedMessage` |
| Made the queue `$sys.mqtt.retain.TOPIC` on its own address | Hold the queue for a forbidden topic's retained message | `noUserMakesTheQueueForTheRetainedMessageOfAForbiddenTopic` |

**Cause.** The plugin judged addresses. For retained messages Artemis finds a queue by its name, and writes to it with no routing and no check.

**Fix.** A name under `$sys.mqtt.retain.` needs the permission for its topic too. An MQTT publish to `ADDRESS::QUEUE` needs that queue to be on that address, unless the user may publish everywhere.
A retained message is checked against the consumer's rights as it is delivered. A check of the queue's name would not do, since `orders.eu` may be an ordinary queue or the subscription of `orders` to `eu`.

**Cost.** One look-up of a property for each delivery, which was not measured. A retained message that is held back stays in its queue.
