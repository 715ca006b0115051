import { connectionOf } from "./redis-connection.js";
import { RedisWrites } from "./redis-writes.js";
import { brokersOf, joinStore } from "./sessions.js";

/** @import { Persistence } from "./sessions.js" */

/** The broker may not use its store, and no retry changes that. */
export class UnsafeStore extends Error {}

/**
 * A broker can be paused between reading a session and writing it, and its write then reaches whatever session another broker has
 * begun meanwhile. So a store that cannot give a write a condition belongs to one broker. This fails if it is another's.
 * @param {Persistence} store
 * @param {string} broker
 * @param {string[]} formerBrokers
 */
export async function refuseUnsafeSharing(store, broker, formerBrokers) {
  const redis = connectionOf(store);
  if (redis && (await new RedisWrites(redis).haveConditions())) return;
  const requireAlone = async () => {
    const others = (await brokersOf(store)).filter((name) => name !== broker && !formerBrokers.includes(name));
    if (others.length === 0) return;
    throw new UnsafeStore(
      `The broker ${broker} cannot share its store with ${others.join(", ")}. Only a Redis that allows EVAL can be shared, ` +
        `or one that is no cluster and allows WATCH and MULTI. If no other broker uses the store any more, give ` +
        `useTwinlog the option formerBrokers: ${JSON.stringify([...formerBrokers, ...others])}`,
    );
  };
  // The first look leaves no note that would shut out the store's own broker. The second sees one that has joined meanwhile.
  await requireAlone();
  await joinStore(store, broker);
  await requireAlone();
}
