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
