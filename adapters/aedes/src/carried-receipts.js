import { createHash, randomInt } from "node:crypto";
import { setImmediate as nextTurn, setTimeout as sleep } from "node:timers/promises";
import { announceBareSessions } from "./bare-sessions.js";
import { Publications } from "./publications.js";
import { connectionOf, numbersOf, publicationOf } from "./redis-connection.js";

/**
 * @import { Client } from "aedes"
 * @import { Broker } from "./admissions.js"
 * @import { Owner, Packet } from "./sessions.js"
 * @typedef {object} Book
 * @property {Map<number | undefined, string | undefined>} digests of the unreleased messages, by packet identifier
 * @property {Set<number | undefined>} unclaimed those of an earlier session, which the device has yet to send again
 * @property {boolean} hasMovedOn whether the device has gone on without sending those
 * @property {string} origin names the cluster's tables, and changes with a restore
 * @property {Set<Promise<unknown>>} hooks those that its messages are waiting for
 * @property {Set<Promise<unknown>>} calls those of the store that its messages are waiting for
 * @property {Set<Promise<unknown>>} deliveries those of its messages that are on their way to connected subscribers
 * @property {Promise<unknown>} [lastAnswer] settles once Aedes has been told whether its latest message is a repeat
 * @property {boolean} isClosed whether it is too late for a hook to let a message through
 */

/** A hook that hangs, or a subscriber that does not read, must not keep a client ID taken. */
const PATIENCE_MS = 2000;

/** As in the Java class Receipts, which gives the reason. */
const REPEATS_WITHIN_MS = 3000;

const PUBLICATION_KEPT_S = 30 * 86_400;

/** @param {Packet} packet */
const digestOf = ({ topic = "", payload = "" }) =>
  createHash("sha256").update(`${topic}\0`).update(payload).digest("hex").slice(0, 8);

/** The digest and the origin of a message in the store. @param {Packet} stored */
const labelsOf = (stored) => stored.clientId?.split(/ (.*)/) ?? [digestOf(stored)];

/**
 * A device repeats a message of QoS 2 until it hears that it has arrived, and may do so at another broker. So each lasting session's
 * connection gets the receipts of the unreleased messages from Twinlog, and hands them back as it closes.
 */
export class CarriedReceipts {
  #get;
  #announce;
  #redis;
  /** @type {WeakMap<Owner, Book>} */
  #books = new WeakMap();
  /** @type {WeakMap<Packet, string>} */
  #digests = new WeakMap();

  /** @param {Broker} broker */
  constructor(broker) {
    const store = broker.persistence;
    const redis = (this.#redis = connectionOf(store));
    const [get, put] = [store.incomingGetPacket.bind(store), store.incomingStorePacket.bind(store)];
    const remove = store.incomingDelPacket.bind(store);
    this.#get = get;
    this.#announce = announceBareSessions(broker);
    /** No store lists a session's numbers, and a broker that is killed hands none back. @type {(command: string, client: Owner, packet: Packet) => void} */
    const list = (command, client, { messageId = 0 }) => {
      if (redis && this.#books.has(client) && Object.keys(client.subscriptions ?? {}).length === 0)
        redis.call(command, numbersOf(client.id), messageId).catch(() => {});
    };
    /** @type {(client: Owner, stored: Packet) => Promise<boolean>} */
    const isPublished = async (client, { nl, brokerCounter }) =>
      !nl || !!(await redis?.call("get", publicationOf(client.id, brokerCounter)));
    /** Tells a stored message from an equal one with its number. @type {WeakMap<Packet, number>} */
    const tokens = new WeakMap();
    store.incomingDelPacket = (client, packet) => remove(client, packet).finally(() => list("srem", client, packet));
    store.incomingGetPacket = (client, packet) => {
      const book = this.#books.get(client);
      book?.unclaimed.delete(packet.messageId);
      if (packet.cmd === "pubrel") book?.digests.delete(packet.messageId);
      if (!book || !this.#digests.has(packet)) return get(client, packet);
      const digest = this.#digests.get(packet);
      const isOpen = book.digests.get(packet.messageId) === digest;
      // Without DUP, the device may have been told of no session, and have begun its numbers again with an equal message.
      if (isOpen && packet.dup) return Promise.resolve(packet);
      const found = get(client, packet).then(async (stored) => {
        const [storedDigest, origin] = labelsOf(stored);
        // Some clients set no DUP. They are believed while Twinlog too has the number open, unless a restore has brought it back.
        if (
          storedDigest === digest &&
          (isOpen ? origin === book.origin : packet.dup && (await isPublished(client, stored)))
        )
          return stored;
        // That one was never published, or had been released when a paused broker stored it, or a restore has undone its end.
        await store.incomingDelPacket(client, packet);
        throw new Error("no such packet");
      });
      // Aedes publishes in the order of these answers, and one that has freed its number takes longer.
      const repeated = Promise.allSettled([found, book.lastAnswer]).then(() => found);
      book.lastAnswer = repeated.catch(() => {});
      // Whatever had the number is over, even if this message is never stored.
      repeated.catch(() => book.digests.delete(packet.messageId));
      return this.#accept(book, packet, repeated);
    };
    /**
     * A store keeps only Aedes's fields, and has no use for these three here.
     * @type {(client: Owner, packet: Packet, book: Book, isUnpublished: boolean) => Promise<void>}
     */
    const save = (client, packet, { origin }, isUnpublished) =>
      put(client, {
        ...packet,
        clientId: `${this.#digests.get(packet)} ${origin}`,
        nl: isUnpublished,
        brokerCounter: tokens.get(packet),
      });
    // Aedes publishes whatever it has stored, unless it is killed in between. Redis would outlast that, and drop the repeat.
    store.incomingStorePacket = (client, packet) => {
      const book = this.#books.get(client);
      if (!book || !this.#digests.has(packet)) return put(client, packet);
      list("sadd", client, packet);
      if (redis) tokens.set(packet, randomInt(1, 2 ** 32));
      return this.#accept(book, packet, save(client, packet, book, !!redis));
    };
    const publications = new Publications(broker);
    const publish = /** @type {(...words: any[]) => void} */ (broker.publish.bind(broker));
    broker.publish = (/** @type {any[]} */ ...words) => {
      const [packet, client, done] = words;
      const book = this.#digests.has(packet) && this.#books.get(client);
      if (!book) return publish(...words);
      const { queued, ended, onDone } = publications.follow(packet, () => book.digests.delete(packet.messageId));
      track(book.calls, queued);
      track(book.deliveries, ended);
      publish(packet, client, (/** @type {Error | undefined} */ error) => {
        onDone(error);
        if (redis && book.digests.has(packet.messageId)) {
          // One that has left may have given the number to another message by now.
          const note = client.closed
            ? redis.call("set", publicationOf(client.id, tokens.get(packet)), 1, "EX", PUBLICATION_KEPT_S)
            : save(client, packet, book, false);
          note.catch(() => {});
        }
        done(error);
      });
    };
    broker.on("connackSent", (_, client) => {
      const book = this.#books.get(client);
      if (book && book.unclaimed.size > 0) this.#watchForRepeats(client, book);
    });
  }

  /**
   * A device may forget its open messages only if it is told of no session. So it is not, while the store has one of them.
   * @param {Client} client
   * @param {string} receipts as the agent gives them
   * @param {string} origin
   * @param {boolean} mayBeBare whether it resumes a session that may have no subscription
   */
  async inherit(client, receipts, origin, mayBeBare) {
    const pairs = receipts ? receipts.split(",").map((receipt) => receipt.split(":")) : [];
    const digests = new Map(pairs.map(([number, digest]) => [Number(number), digest]));
    /** @type {Set<number | undefined>} */
    const unclaimed = new Set(digests.keys());
    this.#books.set(client, {
      digests,
      unclaimed,
      hasMovedOn: false,
      origin,
      hooks: new Set(),
      calls: new Set(),
      deliveries: new Set(),
      isClosed: false,
    });
    const listed = mayBeBare && this.#redis ? await this.#redis.call("smembers", numbersOf(client.id)) : [];
    const numbers = new Set([...digests.keys(), .../** @type {string[]} */ (listed).map(Number)]);
    const areStored = await Promise.all(
      [...numbers].map(async (messageId) => {
        const stored = await this.#get(client, { cmd: "publish", messageId }).catch(() => undefined);
        if (stored && labelsOf(stored)[0] === digests.get(messageId)) unclaimed.delete(messageId);
        return !!stored;
      }),
    );
    if (areStored.includes(true)) this.#announce(client);
  }

  /**
   * Call it before a hook can change the message.
   * @param {Owner | null} client
   * @param {Packet} packet
   * @returns {(() => boolean) | undefined} is to be called once the hooks have answered, and says whether that was in time
   */
  notePublish(client, packet) {
    const book = packet.qos === 2 && packet.messageId && client && this.#books.get(client);
    if (!book) return undefined;
    this.#digests.set(packet, digestOf(packet));
    let onAnswer = () => {};
    track(book.hooks, new Promise((resolve) => (onAnswer = () => resolve(true))));
    return () => {
      onAnswer();
      return !book.isClosed;
    };
  }

  /**
   * Waits until Aedes has finished with the messages of a client that has closed. A call of the store is awaited however long it
   * takes, since Aedes publishes the message whenever that succeeds.
   * @param {Owner} client
   * @returns {Promise<string | undefined>} its open receipts, unless it never got any from the agent
   */
  async handBack(client) {
    const book = this.#books.get(client);
    if (!book) return undefined;
    if (book.hooks.size > 0) await finishOrGiveUp(book.hooks);
    book.isClosed = true;
    await finish(book.calls);
    if (book.deliveries.size > 0) await finishOrGiveUp(book.deliveries);
    if (book.hasMovedOn) book.unclaimed.forEach((number) => book.digests.delete(number));
    return [...book.digests].map(([number, digest]) => `${number}:${digest}`).join(",");
  }

  /** Call it when a session has ended. @param {string} id */
  async forget(id) {
    await this.#redis?.call("del", numbersOf(id));
  }

  /**
   * @param {Owner} client has just had its CONNACK
   * @param {Book} book
   */
  #watchForRepeats(client, book) {
    let repeatedAt = performance.now();
    /** The inherited numbers that the device has sent again, and has yet to release. @type {Set<number | undefined>} */
    const repeated = new Set();
    /** Some clients set no DUP. @param {Packet} packet */
    const isRepeat = (packet) => {
      const { cmd, dup, qos, messageId } = packet;
      if (cmd === "pubrel") return repeated.delete(messageId) || book.unclaimed.has(messageId);
      if (qos !== 2 || !book.unclaimed.has(messageId) || book.digests.get(messageId) !== digestOf(packet)) return dup;
      if (dup || !book.hasMovedOn) repeated.add(messageId);
      return repeated.has(messageId);
    };
    // Aedes has yet to ask the store about the packet, so its number is still unclaimed.
    /** @type {any} */ (client)._parser.prependListener("packet", (/** @type {Packet} */ packet) => {
      if (isRepeat(packet)) repeatedAt = performance.now();
      book.hasMovedOn = performance.now() - repeatedAt >= REPEATS_WITHIN_MS;
    });
  }

  /**
   * @template T
   * @param {Book} book
   * @param {Packet} packet
   * @param {Promise<T>} stored succeeds if the store has the message
   */
  #accept(book, packet, stored) {
    const note = () => book.digests.set(packet.messageId, this.#digests.get(packet));
    track(book.calls, stored.then(note));
    return stored;
  }
}

/** @type {(steps: Set<Promise<unknown>>, step: Promise<unknown>) => void} */
function track(steps, step) {
  const forget = () => steps.delete(step);
  steps.add(step);
  step.then(forget, forget);
}

/** A step begins the next in a microtask. @param {Set<Promise<unknown>>} steps */
async function finish(steps) {
  while (steps.size > 0) {
    await Promise.allSettled(steps);
    await nextTurn();
  }
}

/** @type {(steps: Set<Promise<unknown>>) => Promise<void>} */
const finishOrGiveUp = (steps) => Promise.race([finish(steps), sleep(PATIENCE_MS, undefined, { ref: false })]);
