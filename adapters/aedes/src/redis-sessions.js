import { randomUUID } from "node:crypto";
import { createRequire } from "node:module";
import { RedisWrites } from "./redis-writes.js";
import { replaced, stampsIn } from "./sessions.js";
import { RESERVED_ID, STAMP } from "./stored-topics.js";
import { SubscriptionNews } from "./subscription-news.js";

/**
 * @import { Broker } from "./admissions.js"
 * @import { Command, Condition, Redis } from "./redis-writes.js"
 * @import { Persistence, Recipient } from "./sessions.js"
 */

// The keys of aedes-persistence-redis.
const CLIENTS = "clients";
/** @param {string} id */
const subscriptionsOf = (id) => `client:${encodeURIComponent(id)}`;
/** @param {string} subscriptions */
const ownerOf = (subscriptions) => decodeURIComponent(subscriptions.slice(subscriptionsOf("").length));
/** @param {string} id */
const queueOf = (id) => `outgoing:${encodeURIComponent(id)}`;

/** That a session has this stamp, or has none if that is empty. @type {(id: string, stamp: string) => Condition} */
const hasStamp = (id, stamp) =>
  stamp ? { hash: subscriptionsOf(id), has: STAMP + stamp } : { hash: subscriptionsOf(id), lacksPrefix: STAMP };

/** The store reads each subscription as MessagePack: here `{ topic, qos: 0 }`. @type {(id: string, stamp: string) => Command} */
function putStamp(id, stamp) {
  const topic = STAMP + stamp;
  const packed = `\x82\xa5topic\xd9${String.fromCharCode(topic.length)}${topic}\xa3qos\x00`;
  return ["hset", subscriptionsOf(id), topic, Buffer.from(packed, "latin1")];
}

/**
 * That store keeps its connection private. So this watches which one it sends a read to.
 * @param {Persistence} store
 * @returns {Redis | undefined}
 */
function connectionOf(store) {
  const clients = Object.entries(createRequire(process.execPath).cache)
    .filter(([file]) => /io(redis|valkey).*commander\.js$/i.test(file))
    .map(([, module]) => module?.exports.default?.prototype)
    .filter((methods) => methods?.hgetallBuffer);
  /** @type {any} */
  let found;
  const originals = clients.map((methods) => methods.hgetallBuffer);
  clients.forEach((methods, i) => {
    methods.hgetallBuffer = function (/** @type {unknown[]} */ ...words) {
      if (words[0] === subscriptionsOf(RESERVED_ID)) found ??= this;
      return originals[i].apply(this, words);
    };
  });
  try {
    store.subscriptionsByClient({ id: RESERVED_ID }).catch(() => {});
  } finally {
    clients.forEach((methods, i) => (methods.hgetallBuffer = originals[i]));
  }
  return found;
}

/**
 * Has Redis judge each change of a session as it arrives. A message is queued only if its subscription is still stored, and a session
 * is changed or ended only if it still has the stamp that the writer knows.
 */
export class RedisSessions {
  #redis;
  #writes;
  #news;
  /** The stamp of the session that each list of filters is to be removed from. @type {WeakMap<string[], string>} */
  #removals = new WeakMap();
  /** The stamps that are being put back, by stamp and client ID. @type {Map<string, Promise<boolean>>} */
  #restorations = new Map();

  /** Gives nothing for any other store. @param {Broker} broker */
  static of(broker) {
    const redis = connectionOf(broker.persistence);
    return redis && new RedisSessions(redis, broker);
  }

  /**
   * @param {Redis} redis
   * @param {Broker} broker
   */
  constructor(redis, broker) {
    this.#redis = redis;
    this.#writes = new RedisWrites(redis);
    this.#news = new SubscriptionNews(broker);
    this.#guardQueues(broker.persistence);
    this.#guardSubscriptions();
    broker.on("closed", () => this.#writes.close());
  }

  /**
   * The store queues by its own copy of the subscriptions, which may be behind. It saves the message, and then pushes its key once
   * for each subscription. This gives those pushes their condition.
   * @param {Persistence} store
   */
  #guardQueues(store) {
    /** The pushes to come, by the keys of their message and their queue. @type {Map<string, Map<string, Recipient[]>>} */
    const expected = new Map();
    const enqueue = store.outgoingEnqueueCombi.bind(store);
    store.outgoingEnqueueCombi = async (recipients, packet, ...rest) => {
      const message = `packet:${packet.brokerId}:${packet.brokerCounter}`;
      const queues = new Map(recipients.map(({ clientId }) => [queueOf(clientId), /** @type {Recipient[]} */ ([])]));
      recipients.forEach((recipient) => queues.get(queueOf(recipient.clientId))?.push(recipient));
      expected.set(message, queues);
      try {
        await enqueue(recipients, packet, ...rest);
      } finally {
        expected.delete(message);
      }
    };
    const push = this.#redis.rpush.bind(this.#redis);
    this.#redis.rpush = (queue, ...items) => {
      const recipient = expected.get(items[0])?.get(queue)?.pop();
      if (!recipient?.topic) return push(queue, ...items);
      const { clientId, topic } = recipient;
      return this.#writeQueueIf(clientId, { hash: subscriptionsOf(clientId), has: topic }, ["rpush", queue, ...items]);
    };
  }

  /** A client's subscriptions come with its stamp. */
  #guardSubscriptions() {
    const redis = this.#redis;
    const [add, remove] = [redis.hmsetBuffer.bind(redis), redis.hdel.bind(redis)];
    redis.hmsetBuffer = (hash, fields, ...rest) => {
      const [stamp] = stampsIn(Object.keys(fields));
      if (!stamp) return add(hash, fields, ...rest);
      return this.#change(
        ownerOf(hash),
        stamp,
        Object.entries(fields).map((field) => ["hset", hash, ...field]),
      );
    };
    redis.hdel = (...words) => {
      const [hash, filters] = words;
      const stamp = this.#removals.get(filters);
      if (!stamp) return remove(...words);
      return this.#change(
        ownerOf(hash),
        stamp,
        filters.map((filter) => ["hdel", hash, filter]),
      );
    };
  }

  /**
   * @param {string[]} filters the very list that the store is about to be given
   * @param {string} stamp
   */
  expectRemoval(filters, stamp) {
    this.#removals.set(filters, stamp);
  }

  /**
   * Fails if the session has another stamp. It puts back one that Redis has lost.
   * @param {string} id
   * @param {string} stamp
   * @param {Command[]} commands
   */
  async #change(id, stamp, commands) {
    const key = `${stamp} ${id}`;
    const restore = () => this.restamp(id, stamp, "").finally(() => this.#restorations.delete(key));
    while (!(await this.#writes.writeIf(hasStamp(id, stamp), commands))) {
      if (!this.#restorations.has(key)) this.#restorations.set(key, restore());
      if (!(await this.#restorations.get(key))) throw replaced();
    }
  }

  /**
   * @param {string} id
   * @param {string} stamp
   * @param {string} former empty if the session has none
   * @returns {Promise<boolean>} whether it had either
   */
  async restamp(id, stamp, former) {
    const isStamped = () => this.#writes.writeIf(hasStamp(id, stamp), []);
    const replace = () =>
      this.#writes.writeIf(hasStamp(id, former), [putStamp(id, stamp), ["hdel", subscriptionsOf(id), STAMP + former]]);
    // A write whose answer was lost is sent again, and then finds its own stamp.
    if (!(await isStamped()) && !(await replace()) && !(await isStamped())) return false;
    await Promise.all([this.#redis.call("sadd", CLIENTS, id), this.#news.tellOfStamp(id, stamp)]);
    return true;
  }

  /**
   * @param {string} id
   * @param {string} stamp empty if the session has none
   * @param {string[]} topics those of the session, with its stamp
   */
  async discard(id, stamp, topics) {
    await this.#news.tellOfEnd(id, topics);
    const isSame = hasStamp(id, stamp);
    /** @type {Command} */
    const unsubscribe = ["del", subscriptionsOf(id)];
    if (this.#redis.isCluster) {
      // The stamp goes last, so that the next admission repeats what this one leaves undone. An ID left in CLIENTS does no harm.
      await this.#writes.writeIf(isSame, stamp ? [unsubscribe, putStamp(id, stamp)] : [unsubscribe]);
      await this.#writeQueueIf(id, isSame, ["del", queueOf(id)]);
      await this.#writes.writeIf(isSame, [unsubscribe]);
    } else {
      await this.#writes.writeIf(isSame, [unsubscribe, ["del", queueOf(id)], ["srem", CLIENTS, id]]);
    }
  }

  /** Deletes a queue that has neither a stamp nor a subscription. @param {string} id */
  async dropStrayQueue(id) {
    await this.#writeQueueIf(id, { hash: subscriptionsOf(id), lacksPrefix: "" }, ["del", queueOf(id)]);
  }

  /**
   * In a cluster, the queue and the subscriptions are on different servers. So a write leaves a token beside the queue before it reads
   * its condition, and needs that token when it arrives. The tokens are deleted with the queue.
   * @param {string} id
   * @param {Condition} condition
   * @param {Command} command
   * @returns {Promise<boolean>} whether the condition held
   */
  async #writeQueueIf(id, condition, command) {
    const redis = this.#redis;
    if (!redis.isCluster) return this.#writes.writeIf(condition, [command]);
    const [hash, token] = [`outgoing:{${redis.options.keyPrefix ?? ""}${queueOf(id)}}`, randomUUID()];
    await redis.call("hset", hash, token, "");
    if (!(await this.#writes.writeIf(condition, []))) return redis.call("hdel", hash, token).then(() => false);
    /** @type {Command} */
    const release = command[0] === "del" ? ["del", hash] : ["hdel", hash, token];
    return (
      (await this.#writes.writeIf({ hash, has: token }, [command, release])) ||
      this.#writeQueueIf(id, condition, command)
    );
  }
}
