import { createHash } from "node:crypto";

/**
 * @import { Broker } from "./admissions.js"
 * @import { Packet } from "./sessions.js"
 */

/** A cleared topic leaves nothing in the store, so the brokers tell each other of it. */
const CLEARED = "$SYS/twinlog/cleared";

const MOST_KNOWN_CLEARINGS = 100_000;

/** Keeps a retained message that was held behind a CONNECT from replacing a later one. */
export class Retained {
  #store;
  /** When each held message came. @type {WeakMap<object, number>} */
  #heldSince = new WeakMap();
  /** When each topic was last cleared, oldest first. @type {Map<string, number>} */
  #clearings = new Map();

  /** @param {Broker} broker */
  constructor(broker) {
    const store = (this.#store = broker.persistence);
    const put = store.storeRetained.bind(store);
    const publish = /** @type {(packet: object, ...rest: unknown[]) => void} */ (broker.publish.bind(broker));
    /** That of the message which is being published. Aedes gives the store a copy of it, at once. @type {number | undefined} */
    let heldSince;
    broker.publish = (packet, ...rest) => {
      heldSince = this.#heldSince.get(packet);
      publish(packet, ...rest);
      heldSince = undefined;
    };
    store.storeRetained = (packet, ...rest) => {
      const twinlogAt = heldSince ?? Date.now();
      if (!packet.payload?.length) {
        const payload = `${digestOf(packet)} ${twinlogAt}`;
        broker.publish({ cmd: "publish", topic: CLEARED, payload, qos: 0, dup: false, retain: false }, () => {});
      }
      return put({ ...packet, twinlogAt }, ...rest);
    };
    broker.subscribe(
      CLEARED,
      ({ payload }, done) => {
        const [digest, at] = `${payload}`.split(" ");
        const latest = Math.max(Number(at), this.#clearings.get(digest) ?? 0);
        this.#clearings.delete(digest);
        this.#clearings.set(digest, latest);
        if (this.#clearings.size > MOST_KNOWN_CLEARINGS)
          this.#clearings = new Map([...this.#clearings].slice(MOST_KNOWN_CLEARINGS / 2));
        done();
      },
      () => {},
    );
  }

  /**
   * @param {Packet} packet
   * @param {number} cameAt by `Date.now()`
   */
  noteArrival(packet, cameAt) {
    this.#heldSince.set(packet, cameAt);
  }

  /**
   * Those whose topic has been set or cleared since they came are no longer to be retained.
   * @param {Packet[]} messages
   */
  async yieldToLater(messages) {
    if (messages.length === 0) return;
    const setAt = new Map();
    const topics = [...new Set(messages.map(({ topic }) => `${topic}`))];
    for await (const { topic, twinlogAt } of this.#store.createRetainedStreamCombi(topics)) setAt.set(topic, twinlogAt);
    for (const message of messages) {
      const cameAt = this.#heldSince.get(message) ?? Date.now();
      // A time that has not yet come is that of a clock which is ahead, and says nothing.
      const isLater = (at = 0) => cameAt < at && at <= Date.now();
      if (isLater(setAt.get(message.topic)) || isLater(this.#clearings.get(digestOf(message)))) message.retain = false;
    }
  }
}

/** @param {Packet} packet */
const digestOf = ({ topic = "" }) => createHash("sha256").update(topic).digest("base64");
