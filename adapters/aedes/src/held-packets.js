import { promisify } from "node:util";

/** @import { Aedes, Client, PublishPacket } from "aedes" */

/**
 * Whether a client's socket has closed. Aedes hears of that only once it has read all that came before.
 * @param {Client} client
 */
export const hasLeft = (client) =>
  client.closed || client.conn.destroyed || !!(/** @type {any} */ (client.conn)._readableState?.ended);

/** What a client has sent behind its CONNECT. Aedes drops that if the client leaves before its CONNACK. */
export class HeldPackets {
  #client;
  #parser;
  /** @type {({ cmd: string } & Partial<PublishPacket>)[]} */
  #packets;

  /** @param {Client} client */
  constructor(client) {
    this.#client = client;
    this.#parser = /** @type {any} */ (client)._parser;
    this.#packets = this.#parser._queue ?? [];
  }

  get isEmpty() {
    return this.#packets.length === 0 && !this.#client.conn.readableLength;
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
      .on("packet", (/** @type {PublishPacket} */ packet) => packets.push(packet));
    for (let bytes; (bytes = client.conn.read());) this.#parser.parse(bytes);
    const authorize = promisify(broker.authorizePublish.bind(broker));
    const publish = promisify(/** @type {any} */ (broker).publish.bind(broker));
    for (const packet of packets) {
      const cmd = `${packet.cmd}`;
      if (cmd === "disconnect" || cmd === "connect") return;
      // A device with a lasting session repeats a message of QoS 2, which must arrive once.
      if (cmd !== "publish" || (packet.qos === 2 && !client.clean)) continue;
      if (!packet.topic || /[#+]/.test(packet.topic)) return;
      await authorize(client, /** @type {PublishPacket} */ (packet));
      await publish(packet, client);
    }
  }
}
