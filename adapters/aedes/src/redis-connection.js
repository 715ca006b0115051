import { createRequire } from "node:module";
import { RESERVED_ID } from "./stored-topics.js";

/**
 * @import { Redis } from "./redis-writes.js"
 * @import { Persistence } from "./sessions.js"
 */

// The keys of aedes-persistence-redis.
export const CLIENTS = "clients";
/** @param {string} id */
export const subscriptionsOf = (id) => `client:${encodeURIComponent(id)}`;
/** @param {string} subscriptions */
export const ownerOf = (subscriptions) => decodeURIComponent(subscriptions.slice(subscriptionsOf("").length));
/** @param {string} id */
export const queueOf = (id) => `outgoing:${encodeURIComponent(id)}`;

/** The adapter's own key, for the open numbers of QoS 2 of a session without subscriptions. @param {string} id */
export const numbersOf = (id) => `incoming-numbers:${encodeURIComponent(id)}`;

/** Another, which says that a stored message of QoS 2 was published after its sender had left. @type {(id: string, token?: number) => string} */
export const publicationOf = (id, token) => `incoming-published:${encodeURIComponent(id)}:${token}`;

/** Another, for a session's messages that have been sent with QoS 2. @param {string} id */
export const sentOf = (id) => `outgoing-sent:${encodeURIComponent(id)}`;

/**
 * That store keeps its connection private. So this watches which one it sends a read to.
 * @param {Persistence} store
 * @returns {Redis | undefined}
 */
export function connectionOf(store) {
  const clients = Object.entries(createRequire(process.execPath).cache)
    .filter(([file]) => /io(redis|valkey).*commander\.js$/i.test(file))
    .map(([, module]) => module?.exports.default?.prototype)
    .filter((methods) => methods?.hgetallBuffer);
  /** @type {any} */
  let found;
  const originals = clients.map((methods) => methods.hgetallBuffer);
  clients.forEach((methods, i) => {
    methods.hgetallBuffer = function (/** @type {unknown[]} */ ...words) {
      if (words[0] === subscriptionsOf(RESERVED_ID)) found ??= this;
      return originals[i].apply(this, words);
    };
  });
  try {
    store.subscriptionsByClient({ id: RESERVED_ID }).catch(() => {});
  } finally {
    clients.forEach((methods, i) => (methods.hgetallBuffer = originals[i]));
  }
  return found;
}
