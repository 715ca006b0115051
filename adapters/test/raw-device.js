import { connect } from "node:net";
import mqttPacket from "mqtt-packet";
import { until, whileUnavailable } from "./harness.js";

/** A device with a lasting session, which sends only what it is told to. */
export class RawDevice {
  /** @type {any[]} */
  unread = [];
  hadSession = false;
  #socket;

  /** @param {number} port */
  constructor(port) {
    const parser = mqttPacket.parser().on("packet", (packet) => this.unread.push(packet));
    this.#socket = connect(port, "127.0.0.1")
      .on("data", (bytes) => parser.parse(bytes))
      .on("error", () => {});
  }

  /** Outlasts the refusals that follow a fault. @type {(port: number, clientId: string) => Promise<RawDevice>} */
  static connect(port, clientId) {
    return whileUnavailable(async () => {
      const device = new RawDevice(port);
      const login = { clientId, clean: false, username: "ada", password: Buffer.from("key"), keepalive: 0 };
      const { returnCode: code, sessionPresent } = await device.ask({ cmd: "connect", ...login }, "connack");
      if (code !== 0) throw Object.assign(new Error(`CONNACK ${code}`), { code });
      return Object.assign(device, { hadSession: sessionPresent });
    });
  }

  /** In one write. @param {any[]} packets */
  send(...packets) {
    this.#socket.write(Buffer.concat(packets.map((packet) => mqttPacket.generate(packet))));
  }

  /** @param {string} cmd */
  async next(cmd) {
    const find = () => this.unread.findIndex((packet) => packet.cmd === cmd);
    await until(
      () => find() >= 0,
      () => `no ${cmd} came`,
    );
    return this.unread.splice(find(), 1)[0];
  }

  /** @type {(packet: any, answer: string) => Promise<any>} */
  ask(packet, answer) {
    this.send(packet);
    return this.next(answer);
  }

  /** Sends a message of QoS 2. @type {(topic: string, payload: string, dup?: boolean, messageId?: number) => Promise<unknown>} */
  publish(topic, payload, dup = false, messageId = 1) {
    return this.ask({ cmd: "publish", topic, payload, qos: 2, messageId, dup }, "pubrec");
  }

  release(messageId = 1) {
    return this.ask({ cmd: "pubrel", messageId }, "pubcomp");
  }

  /** @param {string} topic */
  subscribe(topic, qos = 2) {
    return this.ask({ cmd: "subscribe", messageId: 2, subscriptions: [{ topic, qos }] }, "suback");
  }

  leave() {
    this.#socket.destroy();
  }
}
