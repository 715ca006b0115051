import { RESERVED_ID, STAMP } from "./stored-topics.js";

/** @import { Aedes } from "aedes" */

const ADDED = "$SYS/sub/add";
const REMOVED = "$SYS/sub/rm";

/** A removal has this among its topics if it ends a whole session. */
const END = `${RESERVED_ID}/end`;

/** A broadcast that is lost is never answered. */
const PATIENCE_MS = 1000;

/**
 * The brokers of a shared store queue messages by their own copies of the subscriptions, which follow broadcasts. This keeps a late
 * broadcast of a session's end from the subscriptions of the next session.
 */
export class SubscriptionNews {
  #broker;
  /** The topics of each session whose stamp this broker has heard of, with that stamp. @type {Map<string, Set<string>>} */
  #sessions = new Map();

  /** @param {Aedes} broker */
  constructor(broker) {
    this.#broker = broker;
    // A listener for # runs before the store's own, which is for +.
    broker.subscribe(
      "$SYS/sub/#",
      (packet, done) => {
        if (packet.topic === ADDED || packet.topic === REMOVED) this.#hear(packet);
        done();
      },
      () => {},
    );
  }

  /** @param {{ topic: string, payload: string | Buffer }} packet */
  #hear(packet) {
    /** @type {{ clientId: string, subs: { topic: string }[] }} */
    const { clientId, subs } = JSON.parse(`${packet.payload}`);
    const topics = subs.map(({ topic }) => topic);
    const stamps = topics.filter((topic) => topic.startsWith(STAMP));
    const known = this.#sessions.get(clientId);
    if (!known) {
      if (packet.topic === ADDED && stamps.length > 0) this.#sessions.set(clientId, new Set(topics));
    } else if (packet.topic === ADDED) {
      topics.forEach((topic) => known.add(topic));
    } else if (stamps.some((stamp) => known.has(stamp))) {
      this.#sessions.delete(clientId);
    } else if (topics.includes(END)) {
      packet.payload = JSON.stringify({ clientId, subs: subs.filter(({ topic }) => !known.has(topic)) });
    } else {
      topics.forEach((topic) => known.delete(topic));
    }
  }

  /**
   * @param {string} clientId
   * @param {string} stamp
   */
  tellOfStamp(clientId, stamp) {
    return this.#tell(ADDED, clientId, [STAMP + stamp]);
  }

  /**
   * @param {string} clientId
   * @param {string[]} topics those of the session, with its stamp
   */
  tellOfEnd(clientId, topics) {
    return this.#tell(REMOVED, clientId, [END, ...topics]);
  }

  /**
   * @param {string} topic
   * @param {string} clientId
   * @param {string[]} topics
   */
  #tell(topic, clientId, topics) {
    const payload = JSON.stringify({ clientId, subs: topics.map((each) => ({ topic: each, qos: 0 })) });
    return new Promise((resolve, reject) => {
      const timeout = setTimeout(resolve, PATIENCE_MS).unref();
      this.#broker.publish({ cmd: "publish", topic, payload, qos: 0, dup: false, retain: false }, (error) => {
        clearTimeout(timeout);
        if (error) reject(error);
        else resolve(true);
      });
    });
  }
}
