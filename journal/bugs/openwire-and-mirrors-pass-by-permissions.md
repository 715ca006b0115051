# OpenWire deletions, AMQP mirrors and management messages passed by the permissions

**Found by** an independent test of Artemis.

**How it showed.** A user that was confined to `bob/#` deleted other users' queues over OpenWire, and published anywhere through an AMQP mirror. A review found that it could also delete whole addresses, and do anything by a management message if its role had `manage`.

**Cause.** The plugin wrapped each session's security store. These checks go to the broker's own store, in the name of a connection. Artemis checks nothing that a mirror or a manager does after that.

**Fix.** `CheckedSecurityStore` replaces the broker's store, so every check of every protocol passes it. The deletion of an address counts as that of each of its queues. A mirror and a manager need every topic, or their own address by name.

**Cost.** A confined user that manages the broker, mirrors to it or federates with it needs one more permission.

**Test.** `ProtocolRulesTest`, which tries each action over CORE, OpenWire, AMQP, STOMP and MQTT.
