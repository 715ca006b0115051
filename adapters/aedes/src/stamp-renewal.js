import { setTimeout as sleep } from "node:timers/promises";
import { stampsIn } from "./sessions.js";
import { addTopic, STAMP, topicsOf } from "./stored-topics.js";

/** @import { Owner, Persistence } from "./sessions.js" */

/** After a renewal, the next waits a millisecond for so many of the session's topics. */
const TOPICS_PER_MS = 100;

/**
 * Writes a client's stamp again after its subscriptions, unless the store has another. That takes a read of the whole session, so one
 * renewal serves all the subscriptions that came before it began.
 */
export class StampRenewal {
  #store;
  #client;
  #stamp;
  #isDue = false;
  /** Set from the start of a renewal until the next may begin. */
  #isBusy = false;

  /**
   * @param {Persistence} store
   * @param {Owner} client
   * @param {string} stamp
   */
  constructor(store, client, stamp) {
    this.#store = store;
    this.#client = client;
    this.#stamp = stamp;
  }

  /** Only the first of a burst waits. */
  async afterSubscription() {
    this.#isDue = this.#isBusy;
    if (this.#isBusy) return;
    this.#isBusy = true;
    let size = 0;
    try {
      const topics = await topicsOf(this.#store, this.#client.id);
      size = topics.length;
      if (size > 0 && stampsIn(topics).every((stored) => stored === this.#stamp))
        await addTopic(this.#store, this.#client.id, STAMP + this.#stamp);
    } finally {
      void this.#rest(size / TOPICS_PER_MS);
    }
  }

  /** @param {number} ms */
  async #rest(ms) {
    await sleep(ms, undefined, { ref: false });
    this.#isBusy = false;
    // If this fails, the stamp is only as old as the burst.
    if (this.#isDue) await this.afterSubscription().catch(() => {});
  }
}
