/** @import { Aedes, Client } from "aedes" */

/**
 * In a cluster, Aedes closes a client as soon as another broker has one with its ID, and so both of two that overlap. Among brokers
 * that have the adapter, only Twinlog may decide.
 */
export class Takeovers {
  /** The IDs of the brokers that have the adapter. @type {Set<string>} */
  #adapted = new Set();
  /** The client IDs in those of their notices that are being handled just now. @type {Set<string>} */
  #noticed = new Set();

  /** @param {Aedes} broker */
  constructor(broker) {
    const announce = () =>
      broker.publish(
        { cmd: "publish", topic: `$SYS/${broker.id}/twinlog`, payload: "", qos: 0, dup: false, retain: false },
        () => {},
      );
    this.#adapted.add(broker.id);
    broker.subscribe(
      "$SYS/+/twinlog",
      ({ topic }, done) => {
        const sender = topic.split("/")[1];
        if (!this.#adapted.has(sender)) setImmediate(announce);
        this.#adapted.add(sender);
        done();
      },
      announce,
    );
    // A broker may restart with the same ID, and then knows nobody.
    broker.subscribe(
      "$SYS/+/birth",
      ({ payload }, done) => {
        if (`${payload}` !== broker.id) this.#adapted.delete(`${payload}`);
        done();
      },
      () => {},
    );
    broker.subscribe(
      "$SYS/+/new/clients",
      ({ topic, payload }, done) => {
        const sender = topic.split("/")[1];
        if (sender !== broker.id && this.#adapted.has(sender)) {
          this.#noticed.add(`${payload}`);
          queueMicrotask(() => queueMicrotask(() => this.#noticed.delete(`${payload}`)));
        }
        done();
      },
      () => {},
    );
  }

  /**
   * Aedes's listener cannot be removed. It runs just before this class's own, so its close waits until that has run too.
   * @param {Client} client
   */
  guard(client) {
    const close = client.close.bind(client);
    client.close = (done) => {
      if (typeof done !== "function") return close();
      queueMicrotask(() => (this.#noticed.has(client.id) ? done() : close(done)));
    };
  }
}

/** Closes a client, guarded or not. @type {(client: Client) => Promise<void>} */
export const closeClient = (client) =>
  new Promise((resolve) => Object.getPrototypeOf(client).close.call(client, resolve));
