import { randomInt } from "node:crypto";
import { Readable } from "node:stream";
import { topicsOf } from "./stored-topics.js";
import { Topics } from "./topics.js";

/** @import { Owner, Packet, Persistence } from "./sessions.js" */

const LAST_PACKET_ID = 65_535;
const MOST_CLEARED_AT_ONCE = 64;

/**
 * A store clears only the messages that have a packet identifier. These get one that MQTT does not have, so that no other goes.
 * @param {Persistence} store
 * @param {string} id
 * @param {AsyncIterable<Packet> | Packet[]} queued
 * @param {() => Promise<unknown>} requireWanted
 */
export async function clearMessages(store, id, queued, requireWanted = async () => {}) {
  /** @type {Map<string, Packet>} */
  const batch = new Map();
  let unusedId = randomInt(LAST_PACKET_ID, 2 ** 30);
  /** @param {Packet} message */
  const clear = async (message) => {
    const packet = message.cmd === "pubrel" ? message : { ...message, messageId: ++unusedId };
    await store.outgoingUpdate({ id }, packet);
    await store.outgoingClearMessageId({ id }, packet);
  };
  const flush = async () => {
    await requireWanted();
    await Promise.all([...batch.values()].map(clear));
    batch.clear();
  };
  for await (const message of queued) {
    // A message is queued once for each filter that it matches, and a store numbers only its first copy.
    const key = `${message.brokerId} ${message.brokerCounter}`;
    if (batch.has(key) || batch.size === MOST_CLEARED_AT_ONCE) await flush();
    batch.set(key, message);
  }
  if (batch.size > 0) await flush();
}

/**
 * The brokers of a shared store queue by their own copies of the subscriptions, and so may queue for a session that has ended. For a
 * store that cannot refuse those messages, this drops them before a queue is sent, and before a new subscription could match them.
 * @param {Persistence} store
 * @param {(client: Owner) => boolean} mayHaveSome
 */
export function dropStrayMessages(store, mayHaveSome) {
  const enqueue = store.outgoingEnqueueCombi.bind(store);
  const [read, add] = [store.outgoingStream.bind(store), store.addSubscriptions.bind(store)];

  /** @param {Owner} client */
  async function* ownMessages(client) {
    const readFilters = async () => new Topics({ allow: await topicsOf(store, client.id), deny: [] });
    let filters;
    const strays = [];
    for await (const message of read(client)) {
      const { topic = "", messageId, nl } = message;
      const wasSent = messageId && messageId <= LAST_PACKET_ID;
      const isOwn = nl !== false || wasSent || client.subscriptions?.[topic];
      if (isOwn || (filters ??= await readFilters()).include(topic)) yield message;
      else strays.push(message);
    }
    if (strays.length === 0) return;
    const latest = await readFilters();
    await clearMessages(
      store,
      client.id,
      strays.filter(({ topic = "" }) => !latest.include(topic)),
    );
  }

  /** @type {WeakMap<Owner, Promise<void>>} */
  const sweeps = new WeakMap();
  /** @param {Owner} client */
  const sweep = (client) =>
    Readable.from(ownMessages(client))
      .forEach(() => {})
      .finally(() => sweeps.delete(client));

  // This tells them from what a program sends to one client. A store keeps only Aedes's fields, and a queue has no use for this one.
  store.outgoingEnqueueCombi = (recipients, packet, ...rest) =>
    enqueue(recipients, recipients.length > 0 ? { ...packet, nl: false } : packet, ...rest);
  store.outgoingStream = (client) => (mayHaveSome(client) ? Readable.from(ownMessages(client)) : read(client));
  store.addSubscriptions = async (client, ...rest) => {
    if (mayHaveSome(client)) {
      if (!sweeps.has(client)) sweeps.set(client, sweep(client));
      await sweeps.get(client);
    }
    return add(client, ...rest);
  };
}
