import { isParked, keyOf } from "./queues.js";
import { sentOf } from "./redis-connection.js";

/**
 * @import { Broker } from "./admissions.js"
 * @import { Redis } from "./redis-writes.js"
 * @import { Owner, Packet } from "./sessions.js"
 */

/**
 * The store in memory tells packets apart by their counts, so it would take one PUBREL for another, and keep the second message.
 * No message has a count below zero.
 * @param {Packet} release
 */
const counted = (release) => ({ ...release, brokerCounter: release.brokerCounter ?? -Number(release.messageId) });

/**
 * Notes the queued messages that have been sent with QoS 2, until their PUBREC. A store cannot say: it keeps the QoS that a message was
 * published with, or has one copy for all subscribers.
 */
export class SentMessages {
  #brokerId;
  #redis;
  /** The keys for each client ID, unless Redis has them. @type {Map<string, Set<string>>} */
  #keys = new Map();
  /** Those of each connection, by packet identifier. @type {WeakMap<Owner, Map<number | undefined, string>>} */
  #numbered = new WeakMap();

  /**
   * @param {Broker} broker
   * @param {Redis | undefined} redis
   */
  constructor({ id, persistence: store }, redis) {
    this.#brokerId = id;
    this.#redis = redis;
    const update = store.outgoingUpdate.bind(store);
    store.outgoingUpdate = (client, packet, ...rest) => {
      if (packet.cmd === "pubrel")
        return update(client, redis ? packet : counted(packet), ...rest).then(() => this.#delete(client, packet));
      if (packet.qos !== 2 || client.closed !== false) return update(client, packet, ...rest);
      const noted = this.#add(client, packet);
      return noted
        ? Promise.all([noted, update(client, packet, ...rest)]).then(() => {})
        : update(client, packet, ...rest);
    };
  }

  /**
   * Those that the device may have got.
   * @param {string} id
   * @param {Packet[]} queued
   */
  async among(id, queued) {
    const redis = this.#redis;
    const keys = redis
      ? new Set(/** @type {string[]} */ (await redis.call("smembers", sentOf(id))))
      : this.#keys.get(id);
    // An earlier process has taken its notes with it.
    const wasNumberedEarlier = (/** @type {Packet} */ message) =>
      !redis && message.qos === 2 && message.messageId && !isParked(message) && message.brokerId !== this.#brokerId;
    return queued.filter(
      (message) => message.cmd !== "pubrel" && (keys?.has(keyOf(message)) || wasNumberedEarlier(message)),
    );
  }

  /** @param {string} id */
  async forget(id) {
    this.#keys.delete(id);
    await this.#redis?.call("del", sentOf(id));
  }

  /**
   * @param {Owner} client
   * @param {Packet} message
   */
  #add(client, message) {
    const key = keyOf(message);
    this.#numbered.set(client, (this.#numbered.get(client) ?? new Map()).set(message.messageId, key));
    if (!this.#redis) this.#keys.set(client.id, (this.#keys.get(client.id) ?? new Set()).add(key));
    return this.#redis?.call("sadd", sentOf(client.id), key);
  }

  /**
   * A note that stays does no harm, since its message has left the queue.
   * @param {Owner} client
   * @param {Packet} release
   */
  #delete(client, { messageId }) {
    const key = this.#numbered.get(client)?.get(messageId);
    if (!key) return;
    this.#numbered.get(client)?.delete(messageId);
    this.#redis?.call("srem", sentOf(client.id), key).catch(() => {});
    const keys = this.#keys.get(client.id);
    if (keys?.delete(key) && keys.size === 0) this.#keys.delete(client.id);
  }
}
