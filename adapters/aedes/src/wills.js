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
 * @property {{ user: string, login: string }} [twinlog] its author, unless its broker had no adapter or one of release 0.6
 */

/** No client can subscribe to this. */
const NO_MESSAGE = { topic: `${RESERVED_ID}/denied/will`, payload: Buffer.alloc(0), qos: 0, retain: false };

/** Keeps its author with each stored will, so that the broker which sweeps up after a dead one can have it judged. */
export class Wills {
  #broker;
  #agent;
  #timeoutMs;
  /** Those that the agent is being asked about. @type {Set<string>} */
  #asked = new Set();

  /**
   * @param {Broker} broker
   * @param {Agent} agent
   * @param {number} timeoutMs
   */
  constructor(broker, agent, timeoutMs) {
    this.#broker = broker;
    this.#agent = agent;
    this.#timeoutMs = timeoutMs;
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
    this.#asked.add(key);
    const { user, login } = will.twinlog;
    unless(
      AbortSignal.timeout(this.#timeoutMs),
      this.#agent.request({ op: "will", client: will.clientId, user, login }),
    )
      .finally(() => this.#asked.delete(key))
      .then(
        ({ rights }) => obey(rights.publish.include(will.topic)),
        () => {},
      );
  }
}
