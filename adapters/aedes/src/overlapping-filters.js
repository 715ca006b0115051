import { clearer, parkingIds } from "./queues.js";
import { connectionOf } from "./redis-connection.js";

/**
 * Aedes queues a message once for each filter that it matches, and sends it once. And it clears a message that it will not send
 * without naming it, for which the store in memory clears whichever has waited longest.
 * @param {import("./sessions.js").Persistence} store
 */
export function queueEachMessageOnce(store) {
  const enqueue = store.outgoingEnqueueCombi.bind(store);
  store.outgoingEnqueueCombi = (recipients, ...rest) =>
    enqueue([...new Map(recipients.map((recipient) => [recipient.clientId, recipient])).values()], ...rest);
  const update = store.outgoingUpdate.bind(store);
  store.outgoingUpdate = (client, packet, ...rest) => {
    // An exact filter has lowered a queued message's QoS, and no acknowledgement would clear it. Aedes sends this very object.
    if (packet.cmd === "publish" && packet.qos === 0) packet.qos = 1;
    return update(client, packet, ...rest);
  };
  if (connectionOf(store)) return;
  const clear = store.outgoingClearMessageId.bind(store);
  const nextId = parkingIds();
  store.outgoingClearMessageId = (client, packet, ...rest) =>
    packet.messageId === undefined ? clearer(store, client.id, nextId)(packet) : clear(client, packet, ...rest);
}
