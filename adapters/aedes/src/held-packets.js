import { promisify } from "node:util";
import { timeArrivals } from "./arrival-times.js";

/**
 * @import { Aedes, Client, PublishPacket } from "aedes"
 * @import { Retained } from "./retained.js"
 */

/** More than Linux's buffers at both ends hold, and so more than a client can send and leave without a wait. */
const MOST_HELD_BYTES = 16 << 20;

/**
 * Whether a client's socket has closed. Aedes hears of that only once it has read all that came before.
 * @param {Client} client
 */
export const hasLeft = (client) =>
  client.closed || client.conn.destroyed || !!(/** @type {any} */ (client.conn)._readableState?.ended);

/** @type {(client: Client, signal: AbortSignal) => void} */
export function requireWanted(client, signal) {
  signal.throwIfAborted();
  if (hasLeft(client)) throw new Error("the connection has ended");
}

/** What a client has sent behind its CONNECT. Aedes drops that if the client leaves before its CONNACK. */
export class HeldPackets {
  #client;
  #parser;
  /** @type {({ cmd: string } & Partial<PublishPacket>)[]} */
  #packets;
  #buffer;
  #usualLimit;
  #isDropped = false;
  #retained;
  #timing;

  /**
   * @param {Client} client
   * @param {Retained} retained
   */
  constructor(client, retained) {
    this.#retained = retained;
    this.#client = client;
    this.#parser = /** @type {any} */ (client)._parser;
    this.#packets = this.#parser._queue ?? [];
    this.#timing = timeArrivals(client, (packet, at) => retained.noteArrival(packet, at));
    // Aedes pauses only in `authenticate`, and until then handles the first packet of each further read.
    /** @type {any} */ (client).pause();
    // Node stops reading a socket whose buffer is full, and would then not see it close.
    this.#buffer = /** @type {any} */ (client.conn)._readableState ?? {};
    this.#usualLimit = this.#buffer.highWaterMark;
    if (!this.#buffer.objectMode) this.#buffer.highWaterMark = MOST_HELD_BYTES;
  }

  /** For a client that is admitted. */
  stopReadingAhead() {
    this.#timing.stop();
    this.#buffer.highWaterMark = this.#usualLimit;
  }

  /** For a client that is told of a refusal. */
  drop() {
    this.#isDropped = true;
  }

  get isEmpty() {
    return this.#isDropped || (this.#packets.length === 0 && !this.#client.conn.readableLength);
  }

  /**
   * Publishes the messages of a client that has left, up to the first that Aedes would have closed it for.
   * @param {Aedes} broker
   */
  async deliver(broker) {
    const client = this.#client;
    const packets = this.#packets.splice(0);
    this.#parser
      .removeAllListeners("packet")
      .on("packet", this.#timing.onPacket)
      .on("packet", (/** @type {PublishPacket} */ packet) => packets.push(packet));
    for (let bytes; (bytes = client.conn.read());) this.#parser.parse(bytes);
    const authorize = promisify(broker.authorizePublish.bind(broker));
    const publish = promisify(/** @type {any} */ (broker).publish.bind(broker));
    const { maxTopicLevels } = /** @type {any} */ (broker);
    const messages = [];
    for (const packet of packets) {
      const cmd = `${packet.cmd}`;
      if (cmd === "disconnect" || cmd === "connect") break;
      // A device with a lasting session repeats a message of QoS 2, which must arrive once.
      if (cmd !== "publish" || (packet.qos === 2 && !client.clean)) continue;
      if (!packet.topic || /[#+]/.test(packet.topic) || packet.topic.split("/").length > maxTopicLevels) break;
      messages.push(/** @type {PublishPacket} */ (packet));
    }
    /** @type {PublishPacket[]} */
    const allowed = [];
    try {
      // The program's hook may change a topic.
      for (const message of messages) await authorize(client, message).then(() => allowed.push(message));
    } finally {
      await this.#retained.yieldToLater(allowed.filter(({ retain }) => retain));
      for (const message of allowed) await publish(message, client);
    }
  }
}
