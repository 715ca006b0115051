import { Readable } from "node:stream";
import { promisify } from "node:util";
import { keyOf, withoutParking } from "./queues.js";
import { Topics } from "./topics.js";

/**
 * @import { Client } from "aedes"
 * @import { Broker } from "./admissions.js"
 * @import { SessionWrites } from "./session-writes.js"
 * @import { Owner, Packet } from "./sessions.js"
 */

/**
 * The messages that were queued for a session which is outdated, since its device has been at another broker. The device may have
 * unsubscribed there. So each waits in the queue until the device subscribes to it again.
 */
export class Backlogs {
  #broker;
  #writes;
  #warn;
  /** The messages that wait for a subscription of each client, by their keys. @type {WeakMap<Owner, Map<string, Packet>>} */
  #waiting = new WeakMap();

  /**
   * @param {Broker} broker
   * @param {SessionWrites} writes
   * @param {(message: string) => void} warn
   */
  constructor(broker, writes, warn) {
    this.#broker = broker;
    this.#writes = writes;
    this.#warn = warn;
    const store = broker.persistence;
    const [enqueue, read] = [store.outgoingEnqueue.bind(store), store.outgoingStream.bind(store)];
    // This marks what a program sends to one client. A store keeps only Aedes's fields, and a queue has no use for this one.
    store.outgoingEnqueue = (recipient, packet, ...rest) => enqueue(recipient, { ...packet, nl: true }, ...rest);
    store.outgoingStream = (client) => {
      const waiting = this.#waiting.get(client);
      if (!waiting) return read(client);
      const withheld = new Set(waiting.keys());
      return Readable.from(read(client))
        .filter((message) => !withheld.has(keyOf(message)))
        .map(withoutParking);
    };
    broker.on("subscribe", (subscriptions, client) =>
      this.#deliver(client, subscriptions).catch((error) => client.emit("error", error)),
    );
  }

  /**
   * Call it before the CONNACK of a session that has a backlog. Once that session resumes a subscription, the device has said what it
   * wants, and the other messages are set aside.
   * @param {Client} client
   * @param {string} stamp
   */
  async open(client, stamp) {
    const { id } = client;
    /** @type {Packet[]} */
    const queued = await Readable.from(this.#broker.persistence.outgoingStream({ id })).toArray();
    if (queued.length === 0) return this.#writes.forgetBacklog(id, stamp);
    const filters = (await this.#broker.persistence.subscriptionsByClient({ id })).map(({ topic }) => topic);
    const wanted = new Topics({ allow: filters, deny: [] });
    const unwanted = queued.filter(({ cmd, nl, topic = "" }) => cmd !== "pubrel" && !nl && !wanted.include(topic));
    const byKey = new Map(unwanted.map((message) => [keyOf(message), message]));
    if (filters.length === 0) {
      // The device has those messages, and is about to be told that there is no session.
      const releases = queued.filter(({ cmd }) => cmd === "pubrel");
      await this.#writes.unqueue(id, stamp, releases);
      await this.#writes.park(id, unwanted);
    } else if (byKey.size > 0) {
      this.#warn(
        `Set aside ${byKey.size} of the messages for ${JSON.stringify(id)}, which moved and no longer subscribes to them`,
      );
      for (const message of byKey.values()) this.#broker.emit("undelivered", withoutParking(message), id);
      await this.#writes.unqueue(id, stamp, unwanted);
      byKey.clear();
    }
    this.#waiting.set(client, byKey);
  }

  /**
   * @param {Client} client
   * @param {{ topic: string, qos: number }[]} subscriptions with the QoS that was granted
   */
  async #deliver(client, subscriptions) {
    const waiting = this.#waiting.get(client);
    if (!waiting?.size) return;
    const filters = subscriptions.filter(({ qos }) => qos === 1 || qos === 2).map(({ topic }) => topic);
    const wanted = new Topics({ allow: filters, deny: [] });
    const claimed = [...waiting.values()].filter(({ topic = "" }) => wanted.include(topic));
    claimed.forEach((message) => waiting.delete(keyOf(message)));
    const send = promisify(/** @type {any} */ (client).deliverQoS);
    for (const message of claimed) {
      if (!client.closed) await send({ ...message, messageId: undefined, retain: false });
    }
  }
}
