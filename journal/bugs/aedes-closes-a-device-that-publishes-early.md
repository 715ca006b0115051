# Aedes closed a device that published before its CONNACK

**Found by** an independent test of Aedes.

**How it showed.** Over TLS, most devices that wrote a CONNECT and a message were closed with no answer. On plain TCP it took a message of 64 KiB.

**Cause.** Aedes pauses a client only in `authenticate`. It handled the first packet of a further read before that, and the adapter had no rights for it yet.

**Fix.** The adapter pauses the client in `preConnect`.

**Cost.** None.

**Test.** "a message that comes in a read of its own …" in `adapters/test/early-packets.test.js`.
