import { setTimeout as sleep } from "node:timers/promises";
import { RESERVED_ID } from "./stored-topics.js";
import { unless } from "./unless.js";

/**
 * @import { Client } from "aedes"
 * @import { Broker } from "./admissions.js"
 * @import { Agent } from "./agent.js"
 */

/**
 * A will as its store has it.
 * @typedef {object} Will
 * @property {string} topic
 * @property {string} clientId
 * @property {string} brokerId
 * @property {{ user: string, login: string }} [twinlog] its author, if its broker noted that
 */

/** No client can subscribe to this. */
const NO_MESSAGE = { topic: `${RESERVED_ID}/denied/will`, payload: Buffer.alloc(0), qos: 0, retain: false };

/** A broker tells the others of each will that it has swept up. */
const SWEPT = "$SYS/twinlog/swept";

/** Keeps its author with each stored will, so that the broker which sweeps up after a dead one can have it judged. */
export class Wills {
  #broker;
  #agent;
  #timeoutMs;
  /** Those that the agent is being asked about, and whether another broker has published each meanwhile. @type {Map<string, boolean>} */
  #asked = new Map();
  /** Those that Aedes is about to publish. @type {WeakMap<object, string>} */
  #allowed = new WeakMap();

  /**
   * @param {Broker} broker
   * @param {Agent} agent
   * @param {number} timeoutMs
   */
  constructor(broker, agent, timeoutMs) {
    this.#broker = broker;
    this.#agent = agent;
    this.#timeoutMs = timeoutMs;
    const store = broker.persistence;
    const remove = store.delWill.bind(store);
    // Aedes leaves this failure unhandled in a CONNECT, which ends the process. It stores the next will all the same.
    store.delWill = (owner, ...rest) => remove(owner, ...rest).catch(() => undefined);
    broker.on("publish", (packet) => {
      const payload = this.#allowed.get(packet);
      if (payload)
        broker.publish({ cmd: "publish", topic: SWEPT, payload, qos: 0, dup: false, retain: false }, () => {});
    });
    broker.subscribe(
      SWEPT,
      ({ payload }, done) => {
        if (this.#asked.has(`${payload}`)) this.#asked.set(`${payload}`, true);
        done();
      },
      () => {},
    );
  }

  /**
   * Call it before Aedes stores the will, and whenever the login may have changed.
   * @param {Client & { _will?: Will, will?: Will }} client
   * @param {string} user
   * @param {string} login
   */
  async sign(client, user, login) {
    const will = client._will;
    if (!will || will.twinlog?.login === login) return;
    will.twinlog = { user, login };
    if (!client.will || client.closed) return;
    const store = this.#broker.persistence;
    await store.delWill({ id: client.id, brokerId: this.#broker.id });
    if (!client.closed) await store.putWill(client, will);
  }

  /**
   * Aedes exits if a will that it sweeps up is refused, so a forbidden one becomes no message. One that cannot be judged now gets
   * no answer, which leaves it to the next sweep.
   * @param {Will} will
   * @param {boolean} passesUnsigned
   * @param {() => void} publish
   */
  sweep(will, passesUnsigned, publish) {
    /** @param {boolean} isAllowed */
    const obey = (isAllowed) => {
      if (!isAllowed) Object.assign(will, NO_MESSAGE);
      publish();
    };
    if (!will.twinlog) return obey(passesUnsigned);
    const key = JSON.stringify([will.brokerId, will.clientId]);
    if (this.#asked.has(key)) return;
    this.#asked.set(key, false);
    this.#judge(will, key)
      .finally(() => this.#asked.delete(key))
      .then(obey, () => {});
  }

  /**
   * @param {Will} will
   * @param {string} key
   */
  async #judge(will, key) {
    const askedAt = performance.now();
    const { rights } = await unless(
      AbortSignal.timeout(this.#timeoutMs),
      this.#agent.request({ op: "will", client: will.clientId, ...will.twinlog }),
    );
    // All the brokers that have waited through an outage get their answers at once.
    await sleep(Math.random() * (performance.now() - askedAt), undefined, { ref: false });
    if (this.#broker.closed) throw new Error("the broker has closed");
    const isAllowed = rights.publish.include(will.topic) && !this.#asked.get(key);
    if (isAllowed) this.#allowed.set(will, key);
    return isAllowed;
  }
}
