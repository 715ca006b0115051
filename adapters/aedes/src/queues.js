import { randomInt } from "node:crypto";

/** @import { Packet, Persistence } from "./sessions.js" */

const LAST_PACKET_ID = 65_535;
const MOST_CHANGED_AT_ONCE = 64;

/** Without the adapter, a message is queued once for each filter that it matches. Each copy has this key. @param {Packet} message */
export const keyOf = ({ brokerId, brokerCounter }) => `${brokerId}:${brokerCounter}`;

/** Gives packet identifiers that MQTT does not have, so that a message with one is taken for no other. */
export function parkingIds() {
  let last = randomInt(LAST_PACKET_ID, 2 ** 30);
  return () => ++last;
}

/** For a store whose subscribers share each message's packet identifier, and so would be sent any other. */
export function validIds() {
  let last = randomInt(LAST_PACKET_ID);
  return (/** @type {Packet} */ { messageId }) => messageId ?? (++last % LAST_PACKET_ID) + 1;
}

/** @param {Packet} message */
export const isParked = ({ messageId = 0 }) => messageId > LAST_PACKET_ID;

/** Aedes then gives it a packet identifier. @param {Packet} message */
export const withoutParking = (message) => (isParked(message) ? { ...message, messageId: undefined } : message);

/**
 * A store clears only the messages that have a packet identifier.
 * @param {Persistence} store
 * @param {string} id
 * @param {(message: Packet) => number} idFor
 * @returns {(message: Packet) => Promise<void>}
 */
export const clearer = (store, id, idFor) => async (message) => {
  const packet = message.cmd === "pubrel" ? message : { ...message, messageId: idFor(message) };
  await store.outgoingUpdate({ id }, packet);
  await store.outgoingClearMessageId({ id }, packet);
};

/**
 * Changes several messages at once, but never two copies of one, since a store numbers only the first.
 * @param {AsyncIterable<Packet> | Packet[]} queued
 * @param {(message: Packet) => Promise<unknown>} change
 * @param {() => Promise<unknown>} requireWanted
 */
export async function changeEach(queued, change, requireWanted = async () => {}) {
  /** @type {Map<string, Packet>} */
  const batch = new Map();
  const flush = async () => {
    await requireWanted();
    await Promise.all([...batch.values()].map(change));
    batch.clear();
  };
  for await (const message of queued) {
    if (batch.has(keyOf(message)) || batch.size === MOST_CHANGED_AT_ONCE) await flush();
    batch.set(keyOf(message), message);
  }
  if (batch.size > 0) await flush();
}

/**
 * A message that has matched a subscription may reach the queue after that subscription has gone.
 * @param {Persistence} store
 * @returns {() => Promise<unknown>} waits for the messages that are on their way just now
 */
export function watchEnqueues(store) {
  const enqueue = store.outgoingEnqueueCombi.bind(store);
  /** @type {Set<Promise<void>>} */
  const open = new Set();
  store.outgoingEnqueueCombi = (...words) => {
    const write = enqueue(...words);
    const forget = () => open.delete(write);
    open.add(write);
    write.then(forget, forget);
    return write;
  };
  return () => Promise.allSettled(open);
}
