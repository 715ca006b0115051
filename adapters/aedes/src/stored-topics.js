import { setTimeout as sleep } from "node:timers/promises";
import { backOffMs } from "./link.js";

/** @import { Persistence } from "./sessions.js" */

/** The store has a subscription of this client ID for each broker that keeps sessions in it. */
export const RESERVED_ID = "$twinlog";

/** A session's stamp is one of its subscriptions, so whatever ends the session removes it. */
export const STAMP = `${RESERVED_ID}/stamp/`;

/** A session that has gone to another user has a new stamp, and its first one under this. */
export const FIRST_STAMP = `${RESERVED_ID}/first-stamp/`;

/** A session has this while its queue may have messages from before its device was at another broker. */
export const BACKLOG = `${RESERVED_ID}/backlog`;

const FIRST_LOOK_MS = 1000;

/** With the stamp. @type {(store: Persistence, id: string) => Promise<string[]>} */
export const topicsOf = async (store, id) =>
  (await store.subscriptionsByClient({ id, withStamp: true })).map(({ topic }) => topic);

/** @type {(store: Persistence, id: string, topic: string, ...others: string[]) => Promise<void>} */
export const addTopic = (store, id, topic, ...others) =>
  awaitWrite(
    store.addSubscriptions(
      { id },
      [topic, ...others].map((each) => ({ topic: each, qos: 0 })),
    ),
    async () => (await topicsOf(store, id)).includes(topic),
  );

/** @type {(store: Persistence, id: string, topics: string[]) => Promise<void>} */
export async function removeTopics(store, id, topics) {
  if (topics.length === 0) return;
  const gone = new Set(topics);
  await awaitWrite(
    store.removeSubscriptions({ id }, topics),
    async () => !(await topicsOf(store, id)).some((topic) => gone.has(topic)),
  );
}

/**
 * A shared store answers a write when its own broadcast of it comes back, and so never if that is lost. A read then tells.
 * @param {Promise<unknown>} write
 * @param {() => Promise<boolean>} isStored
 */
async function awaitWrite(write, isStored) {
  const answer = write.then(() => true);
  for (let looks = 0; ; looks++) {
    if (await Promise.race([answer, sleep(FIRST_LOOK_MS + backOffMs(looks), false, { ref: false })])) return;
    if (await Promise.race([answer, isStored().catch(() => false)])) return;
  }
}
