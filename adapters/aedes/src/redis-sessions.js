import { randomUUID } from "node:crypto";
import { Readable } from "node:stream";
import { CLIENTS, connectionOf, ownerOf, queueOf, subscriptionsOf } from "./redis-connection.js";
import { keyOf } from "./queues.js";
import { RedisWrites } from "./redis-writes.js";
import { replaced, stampsIn } from "./sessions.js";
import { BACKLOG, RESERVED_ID, STAMP } from "./stored-topics.js";
import { SubscriptionNews } from "./subscription-news.js";

/**
 * @import { Broker } from "./admissions.js"
 * @import { Command, Condition, Redis } from "./redis-writes.js"
 * @import { Packet, Persistence, Recipient } from "./sessions.js"
 */

/** The store reads a queue's messages one after another, so a long one is read in this many parts at once. */
const PARTS_OF_A_QUEUE = 64;

/** What a queue has for a message. @param {Packet} message */
const messageOf = (message) => `packet:${keyOf(message)}`;

/** That a session has this stamp, or has none if that is empty. @type {(id: string, stamp: string) => Condition} */
const hasStamp = (id, stamp) =>
  stamp ? { hash: subscriptionsOf(id), has: STAMP + stamp } : { hash: subscriptionsOf(id), lacksPrefix: STAMP };

/** The store reads each subscription as MessagePack: here `{ topic, qos: 0 }`. @type {(id: string, topic: string) => Command} */
function putTopic(id, topic) {
  const packed = `\x82\xa5topic\xd9${String.fromCharCode(topic.length)}${topic}\xa3qos\x00`;
  return ["hset", subscriptionsOf(id), topic, Buffer.from(packed, "latin1")];
}

/**
 * Has Redis judge each change of a session as it arrives. A message is queued only if its subscription is still stored, and a session
 * is changed or ended only if it still has the stamp that the writer knows.
 */
export class RedisSessions {
  #redis;
  #store;
  /** The parts that are being read, by the keys of the queues that they pass for. @type {Map<string, string[]>} */
  #parts = new Map();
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
    this.#store = broker.persistence;
    this.#writes = new RedisWrites(redis);
    this.#news = new SubscriptionNews(broker);
    this.#guardQueues(broker.persistence);
    this.#guardSubscriptions();
    const list = redis.lrange.bind(redis);
    redis.lrange = async (key, ...range) => this.#parts.get(key) ?? list(key, ...range);
    // The store awaits some of these calls, and not others. Node would end the process if one of those failed.
    for (const name of /** @type {const} */ (["lrem", "rpush"])) {
      const send = /** @type {(...words: unknown[]) => Promise<unknown>} */ (redis[name].bind(redis));
      redis[name] = (/** @type {unknown[]} */ ...words) => {
        const answer = send(...words);
        answer.catch(() => {});
        return answer;
      };
    }
    broker.on("closed", () => this.#writes.close());
  }

  /**
   * The store queues by its own copy of the subscriptions, which may be behind. It saves the message, and then pushes its key for
   * each subscription or, from its release 12, for each client. This gives those pushes their condition.
   * @param {Persistence} store
   */
  #guardQueues(store) {
    /** The pushes to come, by the keys of their message and their queue. @type {Map<string, Map<string, Recipient[]>>} */
    const expected = new Map();
    const enqueue = store.outgoingEnqueueCombi.bind(store);
    store.outgoingEnqueueCombi = async (recipients, packet, ...rest) => {
      const message = messageOf(packet);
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
    this.#redis.rpush = async (queue, ...items) => {
      const recipients = expected.get(items[0])?.get(queue) ?? [];
      if (!recipients[0]?.topic) return push(queue, ...items);
      for (const { clientId, topic = "" } of recipients) {
        const isSubscribed = { hash: subscriptionsOf(clientId), has: topic };
        if (await this.#writeQueueIf(clientId, isSubscribed, ["rpush", queue, ...items])) return;
      }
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
      this.#writes.writeIf(hasStamp(id, former), [
        putTopic(id, STAMP + stamp),
        ["hdel", subscriptionsOf(id), STAMP + former],
      ]);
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
      await this.#writes.writeIf(isSame, stamp ? [unsubscribe, putTopic(id, STAMP + stamp)] : [unsubscribe]);
      await this.#writeQueueIf(id, isSame, ["del", queueOf(id)]);
      await this.#writes.writeIf(isSame, [unsubscribe]);
    } else {
      await this.#writes.writeIf(isSame, [unsubscribe, ["del", queueOf(id)], ["srem", CLIENTS, id]]);
    }
  }

  /**
   * @param {string} id
   * @param {string} stamp empty if the session has none
   * @param {string[]} topics those to end
   */
  async retire(id, stamp, topics) {
    await this.#news.tellOfEnd(id, stamp ? [STAMP + stamp, ...topics] : topics);
    /** @type {Command[]} */
    const removals = topics.map((topic) => ["hdel", subscriptionsOf(id), topic]);
    if (!(await this.#writes.writeIf(hasStamp(id, stamp), [putTopic(id, BACKLOG), ...removals]))) throw replaced();
  }

  /**
   * @param {string} id
   * @param {string} stamp
   */
  async forgetBacklog(id, stamp) {
    await this.#writes.writeIf(hasStamp(id, stamp), [["hdel", subscriptionsOf(id), BACKLOG]]);
  }

  /**
   * The store shows only the beginning of a queue.
   * @param {string} id
   * @returns {Promise<Packet[]>}
   */
  async wholeQueue(id) {
    const items = /** @type {string[]} */ (await this.#redis.call("lrange", queueOf(id), 0, -1));
    const size = Math.ceil(items.length / PARTS_OF_A_QUEUE);
    const reads = [];
    for (let first = 0; first < items.length; first += size) {
      const part = { id: `${RESERVED_ID}/${randomUUID()}` };
      this.#parts.set(queueOf(part.id), items.slice(first, first + size));
      const read = Readable.from(this.#store.outgoingStream(part)).toArray();
      reads.push(read.finally(() => this.#parts.delete(queueOf(part.id))));
    }
    return (await Promise.all(reads)).flat();
  }

  /**
   * @param {string} id
   * @param {string} stamp
   * @param {Packet[]} messages in their order, with each copy. Redis then finds each at once
   */
  async unqueue(id, stamp, messages) {
    const items = messages.map((each) => (each.cmd === "pubrel" ? `${queueOf(id)}:${keyOf(each)}` : messageOf(each)));
    await Promise.all(items.map((item) => this.#writeQueueIf(id, hasStamp(id, stamp), ["lrem", queueOf(id), 1, item])));
  }

  /**
   * @param {string} id
   * @param {string} filter shows that the session is still there
   * @param {string} stamp
   */
  async stampOlder(id, filter, stamp) {
    await this.#writes.writeIf({ ...hasStamp(id, ""), has: filter }, [putTopic(id, STAMP + stamp)]);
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
