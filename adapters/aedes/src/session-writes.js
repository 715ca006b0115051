import { randomUUID } from "node:crypto";
import { Readable } from "node:stream";
import { changeEach, clearer, isParked, parkingIds, validIds, watchEnqueues } from "./queues.js";
import { separateReceipts } from "./receipts.js";
import { RedisSessions } from "./redis-sessions.js";
import { replaced, stampsIn } from "./sessions.js";
import { StampRenewal } from "./stamp-renewal.js";
import { addTopic, BACKLOG, FIRST_STAMP, removeTopics, RESERVED_ID, STAMP, topicsOf } from "./stored-topics.js";
import { onRemoval } from "./subscription-news.js";

/**
 * @import { Client } from "aedes"
 * @import { Broker } from "./admissions.js"
 * @import { Owner, Packet, Persistence } from "./sessions.js"
 */

/**
 * Begins and ends the sessions in a broker's store. Each call names the stamp of the session that was judged, or empty text if that
 * had none. It fails once that has changed, since another broker may then have begun the next session.
 */
export class SessionWrites {
  #store;
  #redis;
  /** @type {Promise<boolean> | undefined} */
  #trial;
  #awaitEnqueues;
  /** The stamp of the session that each client's clean start is to end. @type {WeakMap<Owner, string>} */
  #cleanStarts = new WeakMap();

  /** The stamp of each client that has a lasting session. @type {WeakMap<Owner, string>} */
  #stamps = new WeakMap();
  /** The stamp that each of those sessions began with. @type {WeakMap<Owner, string>} */
  #firstStamps = new WeakMap();

  /**
   * @param {Broker} broker
   * @param {(client: Client) => void} onEnded hears of a client whose session another broker has ended
   */
  constructor(broker, onEnded = () => {}) {
    const store = (this.#store = broker.persistence);
    this.#redis = RedisSessions.of(broker);
    this.#stampEachSubscription();
    if (!store.cleanIncoming)
      separateReceipts(store, (client) => this.#firstStamps.get(client) ?? this.#stamps.get(client));
    onRemoval(broker, (id, topics) => {
      const client = broker.clients[id];
      if (client && topics.includes(STAMP + this.#stamps.get(client))) onEnded(client);
    });
    if (this.#redis) this.#guardRemovals(this.#redis);
    else this.#awaitEnqueues = watchEnqueues(store);
  }

  /** @param {RedisSessions} redis */
  #guardRemovals(redis) {
    const store = this.#store;
    const remove = store.removeSubscriptions.bind(store);
    store.removeSubscriptions = (owner, filters, ...rest) => {
      const stamp = this.#stamps.get(owner);
      if (stamp) redis.expectRemoval(filters, stamp);
      return remove(owner, filters, ...rest);
    };
    const clean = store.cleanSubscriptions.bind(store);
    store.cleanSubscriptions = async (owner, ...rest) => {
      const judged = this.#cleanStarts.get(owner);
      if (judged === undefined) return clean(owner, ...rest);
      if ((await this.#topicsIfSame(owner.id, judged)).length > 0) await this.discard(owner.id, judged, () => {});
    };
  }

  /** A store may lose a stamp while its client is connected, or let it expire before the subscriptions that came later. */
  #stampEachSubscription() {
    const store = this.#store;
    const add = store.addSubscriptions.bind(store);
    /** @type {WeakMap<Owner, StampRenewal>} */
    const renewals = new WeakMap();
    store.addSubscriptions = async (owner, subscriptions, ...rest) => {
      const stamp = this.#stamps.get(owner);
      if (!stamp) return add(owner, subscriptions, ...rest);
      if (this.#redis) return add(owner, [...subscriptions, { topic: STAMP + stamp, qos: 0 }], ...rest);
      await add(owner, subscriptions, ...rest);
      if (!renewals.has(owner)) renewals.set(owner, new StampRenewal(store, owner, stamp));
      await renewals.get(owner)?.afterSubscription();
    };
  }

  /**
   * @param {Owner} client
   * @param {string} stamp
   */
  keepStamped(client, stamp) {
    this.#stamps.set(client, stamp);
  }

  /**
   * Lets a client into a lasting session.
   * @param {Owner} client
   * @param {string[]} topics what the store has of that session
   * @param {string | undefined} stamp its new stamp, if it gets one
   */
  async enter(client, topics, stamp) {
    const [judged = ""] = stampsIn(topics);
    const first = topics.find((topic) => topic.startsWith(FIRST_STAMP))?.slice(FIRST_STAMP.length);
    this.keepStamped(client, stamp ?? judged);
    if (first ?? judged) this.#firstStamps.set(client, first ?? judged);
    if (!stamp) return;
    if (judged && !first && !this.#store.cleanIncoming)
      await addTopic(this.#store, client.id, FIRST_STAMP + judged, STAMP + judged);
    await this.restamp(client.id, judged, stamp);
  }

  /**
   * Aedes's own clean start would end whatever session it finds, however late.
   * @param {Owner} client
   * @param {string} judged
   */
  expectCleanStart(client, judged) {
    this.#cleanStarts.set(client, judged);
  }

  /**
   * @param {string} id
   * @param {string} judged
   * @param {string} stamp
   */
  async restamp(id, judged, stamp) {
    if (this.#redis) {
      if (await this.#redis.restamp(id, stamp, judged)) return;
      throw replaced();
    }
    const former = (await this.#topicsIfSame(id, judged)).filter((topic) => topic.startsWith(STAMP));
    await addTopic(this.#store, id, STAMP + stamp);
    await removeTopics(this.#store, id, former);
  }

  /**
   * @param {string} id
   * @param {string} judged
   * @param {() => void} requireWanted
   */
  async discard(id, judged, requireWanted) {
    const store = this.#store;
    const topicsIfSame = () => this.#topicsIfSame(id, judged).finally(requireWanted);
    if (store.cleanIncoming) {
      await topicsIfSame();
      await store.cleanIncoming({ id });
    }
    if (this.#redis) return this.#redis.discard(id, judged, await topicsIfSame());
    const filters = (await topicsIfSame()).filter((topic) => !topic.startsWith(STAMP));
    await removeTopics(store, id, filters);
    await this.#awaitEnqueues?.();
    if (await this.#dropsWholeQueues()) return removeTopics(store, id, [...(await topicsIfSame()), STAMP]);
    await changeEach(store.outgoingStream({ id }), clearer(store, id, parkingIds()), topicsIfSame);
    // The stamp goes last, so that what a crash leaves is still known to be stale.
    await topicsIfSame();
    await store.cleanSubscriptions({ id });
  }

  /**
   * Ends a session's subscriptions, and keeps its stamp and its queue.
   * @param {string} id
   * @param {string} judged
   * @param {boolean} isBack whether its device is. The queue then becomes a backlog even if there is no subscription
   */
  async retire(id, judged, isBack = false) {
    const topics = await this.#topicsIfSame(id, judged);
    const ended = topics.filter((topic) => !topic.startsWith(STAMP) && topic !== BACKLOG);
    if (ended.length === 0 && (!isBack || topics.includes(BACKLOG))) return;
    if (this.#redis) return this.#redis.retire(id, judged, ended);
    await addTopic(this.#store, id, BACKLOG);
    await removeTopics(this.#store, id, ended);
    await this.#awaitEnqueues?.();
  }

  /**
   * Lets a client into a session that has only the queue of an outdated one.
   * @param {Owner} client
   * @param {string} judged
   * @param {string} stamp
   */
  async beginAnew(client, judged, stamp) {
    await this.retire(client.id, judged, true);
    await this.#store.cleanIncoming?.({ id: client.id });
    await this.restamp(client.id, judged, stamp);
    this.keepStamped(client, stamp);
  }

  /**
   * @param {string} id
   * @param {string} stamp
   */
  forgetBacklog(id, stamp) {
    return this.#redis ? this.#redis.forgetBacklog(id, stamp) : removeTopics(this.#store, id, [BACKLOG]);
  }

  /**
   * @param {string} id
   * @returns {Promise<Packet[]>}
   */
  wholeQueue(id) {
    return this.#redis ? this.#redis.wholeQueue(id) : Readable.from(this.#store.outgoingStream({ id })).toArray();
  }

  /**
   * Keeps queued messages from being cleared in the place of others, as those with no packet identifier or an old one would be.
   * @param {string} id
   * @param {Packet[]} messages
   */
  async park(id, messages) {
    // The store for Redis clears only what this process has numbered.
    if (this.#redis || (await this.#dropsWholeQueues())) return;
    const nextId = parkingIds();
    await changeEach(
      messages.filter((message) => !isParked(message)),
      (message) => this.#store.outgoingUpdate({ id }, { ...message, messageId: nextId() }),
    );
  }

  /**
   * @param {string} id
   * @param {string} stamp
   * @param {Packet[]} messages
   */
  async unqueue(id, stamp, messages) {
    if (this.#redis) return this.#redis.unqueue(id, stamp, messages);
    await changeEach(messages, clearer(this.#store, id, (await this.#dropsWholeQueues()) ? validIds() : parkingIds()));
  }

  /**
   * Stamps a session from before the adapter, unless it has changed.
   * @param {string} id
   * @param {string} filter one of its own
   * @param {string} stamp
   */
  stampOlder(id, filter, stamp) {
    return this.#redis ? this.#redis.stampOlder(id, filter, stamp) : addTopic(this.#store, id, STAMP + stamp);
  }

  /** Deletes the queue that is left if a broker stops just after it has removed the subscriptions and the stamp. @param {string} id */
  async finishDiscard(id) {
    if (this.#redis) await this.#redis.dropStrayQueue(id);
    else if (await this.#dropsWholeQueues()) await removeTopics(this.#store, id, [STAMP]);
  }

  #dropsWholeQueues() {
    return (this.#trial ??= dropsWholeQueues(this.#store).catch((error) => {
      this.#trial = undefined;
      throw error;
    }));
  }

  /**
   * @param {string} id
   * @param {string} judged
   */
  async #topicsIfSame(id, judged) {
    const topics = await topicsOf(this.#store, id);
    if ((stampsIn(topics)[0] ?? "") !== judged) throw replaced();
    return topics;
  }
}

/**
 * Tries whether the store deletes a queue with its last subscription, as that for Redis does. Its messages must not be cleared one
 * by one, since all their subscribers share one copy, one packet identifier and one count.
 * @param {Persistence} store
 */
async function dropsWholeQueues(store) {
  const brokerId = randomUUID();
  const owner = { id: `${RESERVED_ID}/${brokerId}` };
  const packet = {
    cmd: "publish",
    topic: owner.id,
    payload: Buffer.alloc(0),
    qos: 1,
    messageId: 1,
    brokerId,
    brokerCounter: 1,
  };
  await store.outgoingEnqueue({ clientId: owner.id }, packet);
  await store.outgoingUpdate(owner, packet);
  await removeTopics(store, owner.id, [STAMP]);
  let isDropped = true;
  for await (const queued of store.outgoingStream(owner)) isDropped &&= !queued;
  await store.outgoingClearMessageId(owner, packet);
  return isDropped;
}
