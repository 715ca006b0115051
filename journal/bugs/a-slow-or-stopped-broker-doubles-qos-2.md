# A message of QoS 2 arrived twice though its first broker was alive, or was stopped in order

**Found by** independent tests of Aedes and of Artemis.

**How it showed.** Devices repeated their open messages at a second broker, which published them again. The first had been stopped in order, or its Redis, its journal or Twinlog's disk had stalled for a few seconds.

**Cause.** Three waits ended with a guess. The second broker took no answer for no receipts. The adapter gave its store two seconds, and the plugin gave the journal five, and both then counted the message as not taken. At a stop, the adapter closed its socket, and Artemis its sessions, before the receipts were known.

**Fix.** A device is refused while a live broker has yet to answer. A store is awaited however long it takes, and a message whose hook answers after two seconds is refused. A planned stop first takes no more messages of QoS 2, and leaves the receipts.

**Cost.** While a broker hangs and keeps its lease, as a frozen Aedes beside a running agent does, its devices with lasting sessions are refused elsewhere. A stop can take ten seconds longer if Twinlog is down.

**Test.** `SessionsTest.aDeviceIsRefusedWhileALiveBrokerHasYetToLeaveThem`, `MovingDevicesTest.aRepeatArrivesOnceThoughItsFirstBrokerWasStoppedUnderLoad`, the stalls and stops of `FleetSeedsTest`, and the tests of a hook, a stalled store and a stopped broker in `moves.test.js`.
