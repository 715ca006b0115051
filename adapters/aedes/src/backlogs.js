import { Readable } from "node:stream";
import { promisify } from "node:util";
import { keyOf, withoutParking } from "./queues.js";
import { connectionOf } from "./redis-connection.js";
import { SentMessages } from "./sent-messages.js";
import { Topics } from "./topics.js";
import { Undelivered } from "./undelivered.js";

/**
 * @import { Client } from "aedes"
 * @import { Broker } from "./admissions.js"
 * @import { SessionWrites } from "./session-writes.js"
 * @import { Owner, Packet } from "./sessions.js"
 */

/** @param {Packet[]} messages */
const byKey = (messages) => new Map(messages.map((message) => [keyOf(message), message]));

/** @param {AsyncIterable<Packet>} queue */
async function* unparked(queue) {
  for await (const message of queue) yield withoutParking(message);
}

/**
 * The messages that were queued for a session which is outdated, since its device has been at another broker. The device may have
 * unsubscribed there. So each waits in the queue until the device subscribes to it again.
 */
export class Backlogs {
  #broker;
  #writes;
  #sent;
  #undelivered;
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
    const store = broker.persistence;
    this.#sent = new SentMessages(broker, connectionOf(store));
    this.#undelivered = new Undelivered(broker, warn);
    const [enqueue, read] = [store.outgoingEnqueue.bind(store), store.outgoingStream.bind(store)];
    // This marks what a program sends to one client. A store keeps only Aedes's fields, and a queue has no use for this one.
    store.outgoingEnqueue = (recipient, packet, ...rest) => enqueue(recipient, { ...packet, nl: true }, ...rest);
    store.outgoingStream = (client) => {
      const waiting = this.#waiting.get(client);
      // Release 0.8.0 could leave a parked message in a session that is not marked.
      if (!waiting) return client.subscriptions ? Readable.from(unparked(read(client))) : read(client);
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
    let queued = await this.#writes.wholeQueue(id);
    if (queued.length === 0) return this.#writes.forgetBacklog(id, stamp);
    const filters = (await this.#broker.persistence.subscriptionsByClient({ id })).map(({ topic }) => topic);
    if (filters.length === 0) queued = await this.#endExchanges(id, stamp, queued);
    const wanted = new Topics({ allow: filters, deny: [] });
    const unwanted = queued.filter(({ cmd, nl, topic = "" }) => cmd !== "pubrel" && !nl && !wanted.include(topic));
    if (filters.length === 0) await this.#writes.park(id, unwanted);
    else await this.#setAside(id, stamp, unwanted, "which moved and no longer subscribes to them");
    this.#waiting.set(client, byKey(filters.length === 0 ? unwanted : []));
  }

  /**
   * For a session that is about to be discarded, and may be a later one than the clean start has ended.
   * @param {string} id
   */
  async setAllAside(id) {
    const messages = (await this.#writes.wholeQueue(id)).filter(({ cmd }) => cmd !== "pubrel");
    await this.#undelivered.setAside(
      id,
      [...byKey(messages).values()],
      "whose session has no stamp to say if it has ended",
    );
  }

  /** Call it when a session has ended. @param {string} id */
  forget(id) {
    return this.#sent.forget(id);
  }

  /**
   * The device is about to be told that there is no session, and would take the repeat of a message of QoS 2 for a new one.
   * @param {string} id
   * @param {string} stamp
   * @param {Packet[]} queued
   * @returns {Promise<Packet[]>} the rest
   */
  async #endExchanges(id, stamp, queued) {
    const releases = queued.filter(({ cmd }) => cmd === "pubrel");
    await this.#writes.unqueue(id, stamp, releases);
    const sent = await this.#sent.among(id, queued);
    await this.#setAside(id, stamp, sent, "which moved while they were on their way to it with QoS 2");
    await this.#sent.forget(id);
    const gone = new Set([...releases, ...sent]);
    return queued.filter((message) => !gone.has(message));
  }

  /**
   * @param {string} id
   * @param {string} stamp
   * @param {Packet[]} messages
   * @param {string} why
   */
  async #setAside(id, stamp, messages, why) {
    await this.#undelivered.setAside(id, [...byKey(messages).values()], why);
    await this.#writes.unqueue(id, stamp, messages);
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
