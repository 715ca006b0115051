import { setTimeout as sleep } from "node:timers/promises";
import { HELLO } from "./agent.js";
import { backOffMs } from "./link.js";
import { brokersOf, hasUnlistedSessions, joinStore, noteAllListed, stampsIn, stampsOf } from "./sessions.js";
import { refuseUnsafeSharing, UnsafeStore } from "./shared-stores.js";
import { RESERVED_ID, topicsOf } from "./stored-topics.js";

/**
 * @import { Agent } from "./agent.js"
 * @import { Persistence } from "./sessions.js"
 * @import { StoredClients } from "./stored-clients.js"
 */

/** A page stays under the agent's limit for a line, even if each character needs an escape. */
const PAGE_CHARS = 32_768;

/** What an ID's stamp counts for. It needs no escapes. */
const STAMP_CHARS = 20;

/** The other brokers hear of a change within this time. */
const NEWS_MS = 1000;

/** Stamps the sessions that Aedes stored without the adapter. It lists all for Twinlog, or says that it cannot. */
export class OlderSessions {
  #store;
  #agent;
  #options;
  #clients;
  #stamp;
  #hasListed = false;
  /** @type {Promise<{ broker: string, origin: string, exist: boolean }> | undefined} */
  #survey;
  #lastReport = Promise.resolve(false);

  /**
   * @param {Persistence} store
   * @param {Agent} agent
   * @param {import("./types.js").Options} options
   * @param {StoredClients} clients
   * @param {(id: string, stamp: string) => Promise<void>} stamp stores it, if that session still has none
   */
  constructor(store, agent, options, clients, stamp) {
    this.#clients = clients;
    this.#stamp = stamp;
    this.#store = store;
    this.#agent = agent;
    this.#options = options;
  }

  /** Admissions wait for it, so that a new session is not taken for an older one. */
  survey() {
    return (this.#survey ??= this.#agent
      .request(HELLO)
      .then(async ({ broker, origin }) => {
        await this.#clients.look();
        const exist = await hasUnlistedSessions(this.#store, origin);
        await refuseUnsafeSharing(this.#store, broker, this.#options.formerBrokers ?? []);
        return { broker, origin, exist };
      })
      .catch((error) => {
        this.#survey = undefined;
        throw error;
      }));
  }

  /**
   * Tries until it has succeeded, or the socket is lost. It fails only with an {@link UnsafeStore}.
   * @param {AbortSignal} lostSocket
   */
  report(lostSocket) {
    // The end of one list must not pass for the end of the next.
    return (this.#lastReport = this.#lastReport.then(() => this.#reportUntilDone(lostSocket)));
  }

  /** Looks up one session for a broker that cannot wait for the list. @param {string} id */
  async find(id) {
    const [session] = id === RESERVED_ID ? [] : await this.#stampAll([id], await brokersOf(this.#store));
    return { stored: !!session, stamp: session?.[1] };
  }

  /** @param {AbortSignal} lostSocket */
  async #reportUntilDone(lostSocket) {
    const { warn = console.warn } = this.#options;
    this.#survey = undefined;
    for (let failures = 0; !lostSocket.aborted; failures++) {
      try {
        if (!(await this.#reportOnce(lostSocket))) {
          warn("This store cannot list its sessions. Without storedClients, new client IDs need this broker to be up");
        }
        return true;
      } catch (error) {
        if (error instanceof UnsafeStore) throw error;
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
    const { broker, origin, exist } = await this.survey();
    // Those that share the store must know this broker's marks for their own.
    const brokers = await joinStore(this.#store, broker);
    /** @type {(sessions: [id: string, stamp: string][], complete: boolean) => ReturnType<Agent["request"]>} */
    const send = (sessions, complete) => {
      lostSocket.throwIfAborted();
      const [clients, stamps] = [sessions.map(([id]) => id), sessions.map(([, stamp]) => stamp)];
      return this.#agent.request({ op: "stored", clients, stamps, brokers, complete, moves: true, finds: true });
    };
    if (exist) {
      await send([], false);
      await sleep(NEWS_MS);
    }
    // An Aedes without the adapter may have used the store before this process began.
    const ids = exist || !this.#hasListed ? await this.#clients.list() : undefined;
    if (exist && !ids) return false;
    for await (const page of pagesOf(ids ?? [])) {
      const sessions = await this.#stampAll(page, brokers);
      if (sessions.length > 0) await send(sessions, false);
    }
    if (!(await send([], true)).complete) throw new Error("the list must be sent again");
    if (exist) await noteAllListed(this.#store, origin);
    this.#hasListed = true;
    return true;
  }

  /**
   * @param {string[]} ids
   * @param {string[]} brokers
   * @returns {Promise<[id: string, stamp: string][]>} those that have a session
   */
  async #stampAll(ids, brokers) {
    const stored = await Promise.all(ids.map((id) => topicsOf(this.#store, id)));
    const stamps = new Map(ids.map((id, i) => [id, stampsIn(stored[i])[0]]));
    const clients = ids.filter((id, i) => stored[i].length > 0 && !stamps.get(id));
    if (clients.length > 0) {
      const answer = await this.#agent.request({ op: "stamp", clients, brokers });
      await Promise.all(
        clients.map(async (id, i) => {
          await this.#stamp(id, answer.stamps[i]);
          stamps.set(id, (await stampsOf(this.#store, id))[0]);
        }),
      );
    }
    return [...stamps].filter(([, stamp]) => stamp);
  }
}

/** @param {import("./stored-clients.js").Ids} ids */
async function* pagesOf(ids) {
  /** @type {string[]} */
  let page = [];
  let chars = 0;
  for await (const id of ids) {
    if (id !== RESERVED_ID) page.push(id);
    if ((chars += id.length + STAMP_CHARS) < PAGE_CHARS) continue;
    yield page;
    [page, chars] = [[], 0];
  }
  yield page;
}
