import { randomUUID } from "node:crypto";
import { Readable } from "node:stream";
import { changeEach, clearer, parkingIds, withoutParking } from "./queues.js";
import { RESERVED_ID } from "./stored-topics.js";

/**
 * @import { Broker } from "./admissions.js"
 * @import { Packet } from "./sessions.js"
 */

const EVENT = "undelivered";

/** Gives the messages that are set aside to the program. Until that listens, they wait in the queue of the reserved ID. */
export class Undelivered {
  /** @type {import("node:events").EventEmitter} */
  #events;
  #store;
  #warn;
  #handingOver = Promise.resolve();

  /**
   * @param {Broker} broker
   * @param {(message: string) => void} warn
   */
  constructor(broker, warn) {
    this.#events = broker;
    this.#store = broker.persistence;
    this.#warn = warn;
    this.#events.on("newListener", (name) => name === EVENT && this.#handOverSoon());
    this.#handOverSoon();
  }

  /**
   * The messages may leave their queue once this has succeeded.
   * @param {string} id
   * @param {Packet[]} messages
   * @param {string} why
   */
  async setAside(id, messages, why) {
    if (messages.length === 0) return;
    const isHeard = this.#isHeard();
    if (!isHeard) await this.#keep(id, messages);
    const place = isHeard ? "" : `. They stay in the store until the program listens for "${EVENT}"`;
    this.#warn(`Set aside ${messages.length} of the messages for ${JSON.stringify(id)}, ${why}${place}`);
    if (isHeard) messages.forEach((message) => this.#events.emit(EVENT, withoutParking(message), id));
  }

  /**
   * Each gets a key of its own, since a store may share one copy among all subscribers.
   * @param {string} clientId
   * @param {Packet[]} messages
   */
  #keep(clientId, messages) {
    const brokerId = randomUUID();
    return changeEach(
      messages.map((message, i) => ({ ...message, messageId: undefined, clientId, brokerId, brokerCounter: i + 1 })),
      (copy) => this.#store.outgoingEnqueue({ clientId: RESERVED_ID }, copy),
    );
  }

  #isHeard() {
    return this.#events.listenerCount(EVENT) > 0;
  }

  #handOverSoon() {
    this.#handingOver = this.#handingOver
      .then(() => this.#handOver())
      .catch((error) => this.#warn(`The messages that were set aside stay in the store: ${error.message}`));
  }

  /** A store may show only the beginning of a queue. */
  async #handOver() {
    const clear = clearer(this.#store, RESERVED_ID, parkingIds());
    while (this.#isHeard()) {
      /** @type {Packet[]} */
      const kept = await Readable.from(this.#store.outgoingStream({ id: RESERVED_ID })).toArray();
      if (kept.length === 0) return;
      for (const message of kept) {
        if (!this.#events.emit(EVENT, withoutParking(message), message.clientId)) return;
        await clear(message);
      }
    }
  }
}
