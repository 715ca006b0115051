import { createHash } from "node:crypto";
import { setImmediate as nextTurn, setTimeout as sleep } from "node:timers/promises";

/**
 * @import { Owner, Packet, Persistence } from "./sessions.js"
 * @typedef {object} Book
 * @property {Map<number | undefined, string | undefined>} digests of the unreleased messages, by packet identifier
 * @property {string} origin names the cluster's tables, and changes with a restore
 * @property {Set<Promise<unknown>>} steps the hooks and calls of the store that its messages are waiting for
 */

/** A hook or a store that hangs must not keep a client ID taken. */
const PATIENCE_MS = 2000;

/** @param {Packet} packet */
const digestOf = ({ topic = "", payload = "" }) =>
  createHash("sha256").update(`${topic}\0`).update(payload).digest("hex").slice(0, 8);

/**
 * A device repeats a message of QoS 2 until it hears that it has arrived, and may do so at another broker. So each lasting session's
 * connection gets the receipts of the unreleased messages from Twinlog, and hands them back as it closes.
 */
export class CarriedReceipts {
  /** @type {WeakMap<Owner, Book>} */
  #books = new WeakMap();
  /** @type {WeakMap<Packet, string>} */
  #digests = new WeakMap();

  /** @param {Persistence} store */
  constructor(store) {
    const [get, put] = [store.incomingGetPacket.bind(store), store.incomingStorePacket.bind(store)];
    store.incomingGetPacket = (client, packet) => {
      const book = this.#books.get(client);
      if (packet.cmd === "pubrel") book?.digests.delete(packet.messageId);
      if (!book || !this.#digests.has(packet)) return get(client, packet);
      const digest = this.#digests.get(packet);
      const isOpen = book.digests.get(packet.messageId) === digest;
      // Without DUP, the device may have been told of no session, and have begun its numbers again with an equal message.
      if (isOpen && packet.dup) return Promise.resolve(packet);
      const repeated = get(client, packet).then(async (stored) => {
        const [storedDigest, origin] = stored.clientId?.split(/ (.*)/) ?? [digestOf(stored)];
        // Some clients set no DUP. They are believed while Twinlog too has the number open, unless a restore has brought it back.
        if (storedDigest === digest && (packet.dup || (isOpen && origin === book.origin))) return stored;
        // That one had been released when a paused broker stored it, or a restore has undone its end.
        await store.incomingDelPacket(client, packet);
        throw new Error("no such packet");
      });
      return isOpen ? track(book, repeated) : this.#accept(book, packet, repeated);
    };
    // Aedes publishes whatever it has stored. A store keeps only Aedes's fields, and has no use for `clientId` here.
    store.incomingStorePacket = (client, packet) => {
      const book = this.#books.get(client);
      if (!book) return put(client, packet);
      return this.#accept(
        book,
        packet,
        put(client, { ...packet, clientId: `${this.#digests.get(packet)} ${book.origin}` }),
      );
    };
  }

  /**
   * @param {Owner} client
   * @param {string} receipts as the agent gives them
   * @param {string} origin
   */
  inherit(client, receipts, origin) {
    const pairs = receipts ? receipts.split(",").map((receipt) => receipt.split(":")) : [];
    const digests = new Map(pairs.map(([number, digest]) => [Number(number), digest]));
    this.#books.set(client, { digests, origin, steps: new Set() });
  }

  /**
   * Call it before a hook can change the message.
   * @param {Owner | null} client
   * @param {Packet} packet
   * @returns {(() => void) | undefined} is to be called once the hooks have answered
   */
  notePublish(client, packet) {
    const book = packet.qos === 2 && packet.messageId && client && this.#books.get(client);
    if (!book) return undefined;
    this.#digests.set(packet, digestOf(packet));
    let onAnswer;
    track(book, new Promise((resolve) => (onAnswer = resolve)));
    return onAnswer;
  }

  /**
   * Waits until Aedes has finished with the messages of a client that has closed.
   * @param {Owner} client
   * @returns {Promise<string | undefined>} its open receipts, unless it never got any from the agent
   */
  async handBack(client) {
    const book = this.#books.get(client);
    if (!book) return undefined;
    if (book.steps.size > 0) await Promise.race([finish(book.steps), sleep(PATIENCE_MS, undefined, { ref: false })]);
    return [...book.digests].map(([number, digest]) => `${number}:${digest}`).join(",");
  }

  /**
   * @template T
   * @param {Book} book
   * @param {Packet} packet
   * @param {Promise<T>} stored succeeds if the store has the message
   */
  #accept(book, packet, stored) {
    const note = () => book.digests.set(packet.messageId, this.#digests.get(packet));
    track(book, stored.then(note));
    return stored;
  }
}

/** @type {<T>(book: Book, step: Promise<T>) => Promise<T>} */
function track({ steps }, step) {
  const forget = () => steps.delete(step);
  steps.add(step);
  step.then(forget, forget);
  return step;
}

/** A step begins the next in a microtask. @param {Set<Promise<unknown>>} steps */
async function finish(steps) {
  while (steps.size > 0) {
    await Promise.allSettled(steps);
    await nextTurn();
  }
}
