/** @import { Client } from "aedes" */

/**
 * What the adapter uses of Aedes's store of sessions.
 * @typedef {{ id: string, withStamp?: boolean }} Owner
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

/** The store for Redis answers only one of several equal calls. @type {WeakMap<Persistence, Promise<void>>} */
const joinings = new WeakMap();

/**
 * Notes in the store that this broker uses it.
 * @param {Persistence} store
 * @param {string} broker
 * @returns {Promise<string[]>} the brokers that had done so before
 */
export async function joinStore(store, broker) {
  const brokers = (await store.subscriptionsByClient({ id: RESERVED_ID }))
    .map(({ topic }) => topic.split("/"))
    .filter((levels) => levels.length === 2 && levels[0] === RESERVED_ID)
    .map(([, name]) => decodeURIComponent(name));
  if (!brokers.includes(broker)) {
    const note = () => store.addSubscriptions({ id: RESERVED_ID }, [{ topic: topicOf(broker), qos: 0 }]);
    if (!joinings.has(store))
      joinings.set(
        store,
        note().finally(() => joinings.delete(store)),
      );
    await joinings.get(store);
  }
  return brokers;
}

/** A session's stamp is one of its subscriptions, so whatever ends the session removes it. */
const STAMP = `${RESERVED_ID}/stamp/`;

/** Aedes would take a session that has only its stamp for one that is resumed. @param {Persistence} store */
export function hideStamps(store) {
  const read = store.subscriptionsByClient.bind(store);
  store.subscriptionsByClient = async (owner) =>
    (await read(owner)).filter(({ topic }) => owner.withStamp || !topic.startsWith(STAMP));
}

/** @type {(store: Persistence, id: string) => Promise<string[]>} */
export const stampsOf = async (store, id) =>
  (await store.subscriptionsByClient({ id, withStamp: true }))
    .filter(({ topic }) => topic.startsWith(STAMP))
    .map(({ topic }) => topic.slice(STAMP.length));

/** @type {(store: Persistence, id: string, stamp: string) => Promise<void>} */
export async function setStamp(store, id, stamp) {
  const former = (await stampsOf(store, id)).map((text) => STAMP + text);
  await store.addSubscriptions({ id }, [{ topic: STAMP + stamp, qos: 0 }]);
  if (former.length > 0) await store.removeSubscriptions({ id }, former);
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
 * Whether the store still has a session that is stamped, or that a clean start has ended.
 * @param {Persistence} store
 * @param {Owner} owner
 */
export async function hasSession(store, owner) {
  if ((await store.subscriptionsByClient({ ...owner, withStamp: true })).length > 0) return true;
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
  const filters = (await store.subscriptionsByClient(client)).map(({ topic }) => topic);
  if (filters.length > 0) await store.removeSubscriptions(client, filters);
  await store.cleanIncoming?.(client);
  // Aedes's own emptyOutgoingQueue skips the update, without which the store for Redis clears nothing.
  for await (const queued of store.outgoingStream(client)) {
    const packet = { ...queued, messageId: queued.messageId || 1 };
    await store.outgoingUpdate(client, packet);
    await store.outgoingClearMessageId(client, packet);
  }
  // The stamp goes last, so that what a crash leaves is still known to be stale.
  await store.cleanSubscriptions(client);
}
