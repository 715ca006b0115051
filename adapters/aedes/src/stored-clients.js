import { Readable } from "node:stream";
import { CLIENTS, connectionOf } from "./redis-connection.js";
import { isEmpty } from "./sessions.js";
import { RESERVED_ID } from "./stored-topics.js";

/**
 * @import { Persistence } from "./sessions.js"
 * @typedef {Iterable<string> | AsyncIterable<string>} Ids
 */

/** Lists the client IDs in a store, for which Aedes has no call. A list may have IDs whose sessions have gone. */
export class StoredClients {
  #store;
  #redis;
  #ownList;
  /** The IDs that this process has stored a session for, if the store had none before. @type {Set<string> | undefined} */
  #begun;
  #hasLooked = false;

  /**
   * @param {Persistence} store
   * @param {import("./types.js").Options["storedClients"]} ownList
   */
  constructor(store, ownList) {
    this.#store = store;
    this.#redis = connectionOf(store);
    this.#ownList = ownList;
  }

  /** Call it before any session begins. */
  async look() {
    if (!this.#hasLooked && !this.#redis && (await isEmpty(this.#store))) this.#begun = new Set();
    this.#hasLooked = true;
  }

  /** @param {string} id */
  add(id) {
    this.#begun?.add(id);
  }

  /** @param {string} id */
  delete(id) {
    this.#begun?.delete(id);
  }

  /**
   * The broker must have joined the store.
   * @returns {Promise<Ids | undefined>} nothing if the store cannot be listed
   */
  async list() {
    if (this.#ownList) return this.#ownList();
    if (this.#redis) return this.#redis.sscanStream(CLIENTS, { count: 1000 }).flatMap((ids) => ids);
    if (this.#begun) return [...this.#begun];
    try {
      // A store that needs a filter leaves out the reserved ID too, or stumbles over its absence.
      const ids = new Set(await Readable.from(this.#store.getClientList()).toArray());
      return ids.has(RESERVED_ID) ? ids : undefined;
    } catch (error) {
      if (error instanceof TypeError) return undefined;
      throw error;
    }
  }
}
