/** @typedef {import("./sessions.js").Packet} Packet */

/**
 * Aedes takes a message for a repeat if its client has had a later one from the same broker. So it drops each message that is
 * overtaken while it waits for the store, as the adapter's own notices and slower writes would have it. This lets those through. The
 * true repeats, one for each further filter that matches, all come before the next microtask.
 * @param {import("aedes").Client} client
 */
export function deliverOvertakenMessages(client) {
  const internals = /** @type {any} */ (client);
  /** The highest number that the client has had from each broker. @type {Record<string, number>} */
  const highest = internals.duplicates;
  /** @type {Packet[]} */
  const justOffered = [];
  /** Those of them that went to a subscription with a QoS. @type {Packet[]} */
  const justSent = [];
  const forget = () => (justOffered.length = justSent.length = 0);

  for (const name of ["deliver0", "deliverQoS"]) {
    const deliver = internals[name];
    /** @type {(packet: Packet, done: () => void) => void} */
    internals[name] = (packet, done) => {
      const { brokerId = "", brokerCounter = 0 } = packet;
      const latest = highest[brokerId];
      const isSame = (/** @type {Packet} */ other) =>
        other.brokerCounter === brokerCounter && other.brokerId === brokerId;
      const isOffered = brokerCounter <= latest && justOffered.some(isSame);
      const isOvertaken = brokerCounter < latest && !isOffered;
      if (name === "deliverQoS") {
        // Aedes would clear a copy for this filter, and the queue has only the one that is being sent.
        if (isOffered && justSent.some(isSame)) return void setImmediate(done);
        if (!isOffered) justSent.push(packet);
      }
      if (justOffered.push(packet) === 1) queueMicrotask(forget);
      if (isOvertaken) highest[brokerId] = 0;
      deliver(packet, done);
      if (isOvertaken) highest[brokerId] = Math.max(latest, highest[brokerId]);
    };
  }
}
