import { setTimeout as sleep } from "node:timers/promises";
import { backOffMs } from "./link.js";
import { hasUnlistedSessions, joinStore, noteAllListed, stampsOf } from "./sessions.js";
import { RESERVED_ID } from "./stored-topics.js";

/**
 * @import { Agent } from "./agent.js"
 * @import { Persistence } from "./sessions.js"
 */

/** A page stays under the agent's limit for a line, even if each character needs an escape. */
const PAGE_CHARS = 32_768;

/** What an ID's stamp counts for. It needs no escapes. */
const STAMP_CHARS = 20;

/** The other brokers hear of a change within this time. */
const NEWS_MS = 1000;

/** Tells Twinlog of the sessions that Aedes stored before it had the adapter or before a restore, or that there may be some. */
export class OlderSessions {
  #store;
  #agent;
  #options;
  /** @type {Promise<{ broker: string, origin: string, exist: boolean }> | undefined} */
  #survey;
  #lastReport = Promise.resolve(false);

  /**
   * @param {Persistence} store
   * @param {Agent} agent
   * @param {import("./types.js").Options} options
   */
  constructor(store, agent, options) {
    this.#store = store;
    this.#agent = agent;
    this.#options = options;
  }

  /** Admissions wait for it, so that a new session is not taken for an older one. */
  survey() {
    return (this.#survey ??= this.#agent
      .request({ op: "hello" })
      .then(async ({ broker, origin }) => ({ broker, origin, exist: await hasUnlistedSessions(this.#store, origin) }))
      .catch((error) => {
        this.#survey = undefined;
        throw error;
      }));
  }

  /**
   * Tries until it has succeeded, or the socket is lost.
   * @param {AbortSignal} lostSocket
   */
  report(lostSocket) {
    // The end of one list must not pass for the end of the next.
    return (this.#lastReport = this.#lastReport.then(() => this.#reportUntilDone(lostSocket)));
  }

  /** @param {AbortSignal} lostSocket */
  async #reportUntilDone(lostSocket) {
    const { warn = console.warn } = this.#options;
    this.#survey = undefined;
    for (let failures = 0; !lostSocket.aborted; failures++) {
      try {
        if (!(await this.#reportOnce(lostSocket))) {
          warn("Twinlog may not know all stored sessions. Clean starts wait for a disk until storedClients lists them");
        }
        return true;
      } catch (error) {
        if (failures === 0 && !lostSocket.aborted) warn(`Twinlog has yet to hear of the stored sessions: ${error}`);
        await sleep(4 * backOffMs(failures), undefined, { ref: false });
      }
    }
    return false;
  }

  /**
   * @param {AbortSignal} lostSocket
   * @returns {Promise<boolean>} whether Twinlog knows of each session
   */
  async #reportOnce(lostSocket) {
    /** @type {(clients: string[], complete: boolean) => ReturnType<Agent["request"]>} */
    const send = async (clients, complete) => {
      const stamps = await Promise.all(clients.map(async (id) => (await stampsOf(this.#store, id))[0] ?? ""));
      lostSocket.throwIfAborted();
      return this.#agent.request({ op: "stored", clients, stamps, complete, auditAll: true });
    };
    const { storedClients } = this.#options;
    const { broker, origin, exist } = await this.survey();
    if (exist || storedClients) {
      // Those that share the store must know this broker's marks for their own.
      await joinStore(this.#store, broker);
      await send([], false);
      await sleep(NEWS_MS);
      if (!storedClients) return false;
    }
    /** @type {string[]} */
    let page = [];
    let chars = 0;
    for await (const id of (await storedClients?.()) ?? []) {
      if (id !== RESERVED_ID) page.push(id);
      if ((chars += id.length + STAMP_CHARS) < PAGE_CHARS) continue;
      await send(page, false);
      [page, chars] = [[], 0];
    }
    if (!(await send(page, true)).complete) throw new Error("the list must be sent again");
    if (storedClients) await noteAllListed(this.#store, origin);
    return true;
  }
}
