import { RESERVED_ID, STAMP } from "./stored-topics.js";

/** @import { Aedes } from "aedes" */

const ADDED = "$SYS/sub/add";
const REMOVED = "$SYS/sub/rm";

/** A removal has this among its topics if it ends a whole session. */
const END = `${RESERVED_ID}/end`;

/** A broadcast that is lost is never answered. */
const PATIENCE_MS = 1000;

/** @param {string | Buffer} payload */
function parse(payload) {
  /** @type {{ clientId: string, subs: { topic: string }[] }} */
  const { clientId, subs } = JSON.parse(`${payload}`);
  return { clientId, subs, topics: subs.map(({ topic }) => topic) };
}

/** @type {(broker: Aedes, hear: (clientId: string, topics: string[]) => void) => void} */
export const onRemoval = (broker, hear) =>
  broker.subscribe(
    "$SYS/sub/+",
    ({ topic, payload }, done) => {
      const removal = topic === REMOVED && parse(payload);
      if (removal) hear(removal.clientId, removal.topics);
      done();
    },
    () => {},
  );

/**
 * The brokers of a shared store queue messages by their own copies of the subscriptions, which follow broadcasts. This keeps a late
 * broadcast of a session's end from the subscriptions of the next session. In doubt a copy keeps a subscription, since Redis queues
 * nothing for one that has ended.
 */
export class SubscriptionNews {
  #broker;
  /** Each session whose stamp this broker has heard of. @type {Map<string, { stamp: string, topics: Set<string> }>} */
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
    const { clientId, subs, topics } = parse(packet.payload);
    const stamp = topics.find((topic) => topic.startsWith(STAMP));
    const known = this.#sessions.get(clientId);
    if (packet.topic === ADDED) {
      if (stamp) this.#sessions.set(clientId, { stamp, topics: known?.topics ?? new Set() });
      topics.forEach((topic) => topic === stamp || this.#sessions.get(clientId)?.topics.add(topic));
    } else if (!known || topics.includes(known.stamp)) {
      this.#sessions.delete(clientId);
    } else if (topics.includes(END) && Buffer.isBuffer(packet.payload)) {
      // Some emitters give each listener its own packet, with the same buffer.
      packet.payload
        .fill(" ")
        .write(JSON.stringify({ clientId, subs: subs.filter(({ topic }) => !known.topics.has(topic)) }));
    } else {
      topics.forEach((topic) => known.topics.delete(topic));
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
    const payload = Buffer.from(JSON.stringify({ clientId, subs: topics.map((each) => ({ topic: each, qos: 0 })) }));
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
