/** @import { Client } from "aedes" */

/**
 * What the adapter uses of Aedes's store of sessions.
 * @typedef {{ id: string }} Owner
 * @typedef {{ messageId?: number }} Packet
 * @typedef {object} Persistence
 * @property {(client: Owner, subscriptions: { topic: string, qos: number }[]) => Promise<void>} addSubscriptions
 * @property {(client: Owner) => Promise<{ topic: string }[]>} subscriptionsByClient
 * @property {(client: Owner, filters: string[]) => Promise<void>} removeSubscriptions
 * @property {(client: Owner) => Promise<void>} cleanSubscriptions
 * @property {() => Promise<{ clientsCount: number }>} countOffline
 * @property {(client: Owner) => Promise<void>} [cleanIncoming]
 * @property {(client: Owner) => AsyncIterable<Packet>} outgoingStream
 * @property {(client: Owner, packet: Packet) => Promise<void>} outgoingUpdate
 * @property {(client: Owner, packet: Packet) => Promise<unknown>} outgoingClearMessageId
 */

/** The store has a subscription of this client ID for each broker that keeps sessions in it. */
export const RESERVED_ID = "$twinlog";

/** @param {string} broker */
const topicOf = (broker) => `${RESERVED_ID}/${encodeURIComponent(broker)}`;

/**
 * Notes in the store that this broker uses it.
 * @param {Persistence} store
 * @param {string} broker
 * @returns {Promise<(broker: string) => boolean>} whether a broker uses it
 */
export async function joinStore(store, broker) {
  const topics = new Set((await store.subscriptionsByClient({ id: RESERVED_ID })).map(({ topic }) => topic));
  if (!topics.has(topicOf(broker))) {
    await store.addSubscriptions({ id: RESERVED_ID }, [{ topic: topicOf(broker), qos: 0 }]);
  }
  return (other) => other === broker || topics.has(topicOf(other));
}

/** The store has this subscription of the reserved ID once these tables list all its sessions. @param {string} origin */
const listedIn = (origin) => `${RESERVED_ID}/listed/${encodeURIComponent(origin)}`;

/** @type {(store: Persistence, origin: string) => Promise<void>} */
export const noteAllListed = (store, origin) =>
  store.addSubscriptions({ id: RESERVED_ID }, [{ topic: listedIn(origin), qos: 0 }]);

/**
 * Whether the store may have sessions that these tables lack. Aedes's stores can count their clients, but not list them.
 * @param {Persistence} store
 * @param {string} origin
 */
export async function hasUnlistedSessions(store, origin) {
  const readNotes = async () => (await store.subscriptionsByClient({ id: RESERVED_ID })).map(({ topic }) => topic);
  const notes = await readNotes();
  if (notes.includes(listedIn(origin))) return false;
  if ((await store.countOffline()).clientsCount === Math.min(notes.length, 1)) await noteAllListed(store, origin);
  // Another broker may have found it empty meanwhile.
  return !(await readNotes()).includes(listedIn(origin));
}

/**
 * Whether a session that a clean start has ended is still there to be discarded.
 * @param {Persistence} store
 * @param {Owner} owner
 */
export async function hasEndedSession(store, owner) {
  if ((await store.subscriptionsByClient(owner)).length > 0) return true;
  for await (const queued of store.outgoingStream(owner)) if (queued) return true;
  // No store says whether it has unreleased messages of QoS 2.
  await store.cleanIncoming?.(owner);
  return false;
}

/**
 * @param {Persistence} store
 * @param {Client} client
 */
export async function discardSession(store, client) {
  await store.cleanSubscriptions(client);
  await store.cleanIncoming?.(client);
  // Aedes's own emptyOutgoingQueue skips the update, without which the store for Redis clears nothing.
  for await (const queued of store.outgoingStream(client)) {
    const packet = { ...queued, messageId: queued.messageId || 1 };
    await store.outgoingUpdate(client, packet);
    await store.outgoingClearMessageId(client, packet);
  }
}
