import { addTopic, BACKLOG, FIRST_STAMP, RESERVED_ID, STAMP, topicsOf } from "./stored-topics.js";

/**
 * @typedef {object} Packet
 * @property {string} [cmd]
 * @property {number} [messageId]
 * @property {string} [topic]
 * @property {Buffer | string} [payload]
 * @property {number} [qos]
 * @property {boolean} [dup]
 * @property {boolean} [retain]
 * @property {boolean} [nl]
 * @property {string} [clientId]
 * @property {string} [brokerId]
 * @property {number} [brokerCounter]
 * @property {number} [twinlogAt] when a retained message came, by its broker's clock
 */

/**
 * What the adapter uses of Aedes's store of sessions.
 * @typedef {{ id: string, withStamp?: boolean, closed?: boolean, subscriptions?: Record<string, unknown> }} Owner
 * @typedef {{ clientId: string, topic?: string }} Recipient with the filter that a message has matched, if any
 * @typedef {object} Persistence
 * @property {(client: Owner, subscriptions: { topic: string, qos: number }[]) => Promise<void>} addSubscriptions
 * @property {(client: Owner) => Promise<{ topic: string }[]>} subscriptionsByClient
 * @property {(client: Owner, filters: string[]) => Promise<void>} removeSubscriptions
 * @property {(client: Owner) => Promise<void>} cleanSubscriptions
 * @property {() => AsyncIterable<string>} getClientList takes a filter, which only the store for MongoDB can do without
 * @property {() => Promise<{ clientsCount: number }>} countOffline
 * @property {(client: Owner) => Promise<void>} [cleanIncoming]
 * @property {(recipient: Recipient, packet: Packet) => Promise<void>} outgoingEnqueue
 * @property {(recipients: Recipient[], packet: Packet) => Promise<void>} outgoingEnqueueCombi
 * @property {(packet: Packet) => Promise<void>} storeRetained
 * @property {(filters: string[]) => AsyncIterable<Packet>} createRetainedStreamCombi
 * @property {(client: Owner, will: object) => Promise<void>} putWill
 * @property {(client: Owner & { brokerId: string }) => Promise<unknown>} delWill
 * @property {(client: Owner, packet: Packet) => Promise<void>} incomingStorePacket
 * @property {(client: Owner, packet: Packet) => Promise<Packet>} incomingGetPacket
 * @property {(client: Owner, packet: Packet) => Promise<void>} incomingDelPacket
 * @property {(client: Owner) => AsyncIterable<Packet>} outgoingStream
 * @property {(client: Owner, packet: Packet) => Promise<void>} outgoingUpdate
 * @property {(client: Owner, packet: Packet) => Promise<unknown>} outgoingClearMessageId
 */

export const replaced = () => new Error("another broker has replaced the session");

/** @param {string} broker */
const topicOf = (broker) => `${RESERVED_ID}/${encodeURIComponent(broker)}`;

/** The store for Redis answers only one of several equal calls. @type {WeakMap<Persistence, Promise<void>>} */
const joinings = new WeakMap();

/** The brokers that have joined the store. @param {Persistence} store */
export const brokersOf = async (store) =>
  (await topicsOf(store, RESERVED_ID))
    .map((topic) => topic.split("/"))
    .filter((levels) => levels.length === 2 && levels[0] === RESERVED_ID)
    .map(([, name]) => decodeURIComponent(name));

/**
 * Notes in the store that this broker uses it.
 * @param {Persistence} store
 * @param {string} broker
 * @returns {Promise<string[]>} the brokers that had done so before
 */
export async function joinStore(store, broker) {
  const brokers = await brokersOf(store);
  if (!brokers.includes(broker)) {
    const note = () => addTopic(store, RESERVED_ID, topicOf(broker));
    if (!joinings.has(store))
      joinings.set(
        store,
        note().finally(() => joinings.delete(store)),
      );
    await joinings.get(store);
  }
  return brokers;
}

/** Aedes would take a session that has only its stamp for one that is resumed. @param {Persistence} store */
export function hideStamps(store) {
  const read = store.subscriptionsByClient.bind(store);
  store.subscriptionsByClient = async (owner) =>
    (await read(owner)).filter(({ topic }) => owner.withStamp || !isHidden(topic));
}

/** Whether it is a session's present stamp or its first. @param {string} topic */
export const isStamp = (topic) => topic.startsWith(STAMP) || topic.startsWith(FIRST_STAMP);

/** Whether it is one of the adapter's notes in a session. @param {string} topic */
export const isHidden = (topic) => isStamp(topic) || topic === BACKLOG;

/** @param {string[]} topics */
export const stampsIn = (topics) =>
  topics.filter((topic) => topic.startsWith(STAMP)).map((topic) => topic.slice(STAMP.length));

/** @type {(store: Persistence, id: string) => Promise<string[]>} */
export const stampsOf = async (store, id) => stampsIn(await topicsOf(store, id));

/** The store has this subscription of the reserved ID once these tables list all its sessions. @param {string} origin */
const listedIn = (origin) => `${RESERVED_ID}/listed/${encodeURIComponent(origin)}`;

/** @type {(store: Persistence, origin: string) => Promise<void>} */
export const noteAllListed = (store, origin) => addTopic(store, RESERVED_ID, listedIn(origin));

/** The store has this one if it was new when the adapter first saw it, so that each of its sessions has a stamp. */
const ALL_STAMPED = `${RESERVED_ID}/all/stamped`;

/** Whether it has no session. @param {Persistence} store */
export async function isEmpty(store) {
  const notes = await topicsOf(store, RESERVED_ID);
  return (await store.countOffline()).clientsCount === Math.min(notes.length, 1);
}

/**
 * Whether the store may have sessions that these tables lack.
 * @param {Persistence} store
 * @param {string} origin
 */
export async function hasUnlistedSessions(store, origin) {
  const readNotes = async () => (await store.subscriptionsByClient({ id: RESERVED_ID })).map(({ topic }) => topic);
  const notes = await readNotes();
  if (notes.includes(listedIn(origin))) return false;
  if (await isEmpty(store)) {
    if (notes.length === 0) await addTopic(store, RESERVED_ID, ALL_STAMPED);
    await noteAllListed(store, origin);
  }
  // Another broker may have found it empty meanwhile.
  return !(await readNotes()).includes(listedIn(origin));
}

/** @type {(store: Persistence, id: string) => Promise<boolean>} */
export async function hasQueue(store, id) {
  for await (const queued of store.outgoingStream({ id })) if (queued) return true;
  return false;
}

/**
 * Whether the store still has a session.
 * @param {Persistence} store
 * @param {Owner} owner
 * @param {boolean} isPlain whether it may have no stamp, and still count
 */
export async function hasSession(store, owner, isPlain) {
  if ((await store.subscriptionsByClient({ ...owner, withStamp: true })).length > 0) return true;
  if (await hasQueue(store, owner.id)) return true;
  // No store says whether it has unreleased messages of QoS 2.
  if (isPlain) return !!store.cleanIncoming && !(await topicsOf(store, RESERVED_ID)).includes(ALL_STAMPED);
  await store.cleanIncoming?.(owner);
  return false;
}
