# Aedes dropped a message of QoS 2 whose number had been released elsewhere

**How it showed.** A device sent a message of QoS 2 to one Aedes, and released its number at another with a store of its own. Back at the first, it used the number again. Aedes acknowledged that message and dropped it.

**Cause.** The first store still had the number, so Aedes took the new message for a repeat. Only Artemis asked whether a device had been elsewhere.

**Fix.** The session that a device has left behind is outdated, and its numbers end with it. The numbers that are really open come from Twinlog, with a digest of each message. Release 11 of the store for Redis cannot delete a client's numbers, so there each is labelled with its session's stamp, and the new session has another.

Two more ways lead to a stored number that has been released. A paused broker of a shared Redis stores it late, or a restore undoes a clean start elsewhere, which the simulator of the brokers found. So a stored number now has its message's digest, and makes a repeat only of an equal message with DUP.
Requiring DUP in every case would be simpler, but a client that never sets it would then get duplicates that a plain Aedes prevents. Its repeat counts while Twinlog too has the number open, and the cluster has not been restored since.

**Cost.** One SHA-256 for each message of QoS 2 in a lasting session.

**Test.** "… uses a number again that it has released there" in `adapters/test/moves.test.js`, for the stores in memory and in both releases of Redis's, and with Artemis. There too are "… though a broker that woke up has stored its number again" and "… though a restore has undone the clean start …".
