import { randomUUID } from "node:crypto";
import { STAMP } from "./stored-topics.js";

/** @import { Owner, Persistence } from "./sessions.js" */

/**
 * A store keeps each message of QoS 2 until its sender releases it, and Aedes drops any other with that packet identifier. For a
 * store that keeps them beyond their session, this has each count only in its own.
 * @param {Persistence} store
 * @param {(client: Owner) => string | undefined} stampOf
 */
export function separateReceipts(store, stampOf) {
  /** @type {WeakMap<Owner, string>} */
  const labels = new WeakMap();
  /** @param {Owner} client */
  const labelOf = (client) => {
    if (!labels.has(client)) labels.set(client, STAMP + (stampOf(client) ?? randomUUID()));
    return labels.get(client);
  };
  const [put, get] = [store.incomingStorePacket.bind(store), store.incomingGetPacket.bind(store)];
  // A store keeps only Aedes's own fields, and Aedes has no use for this one here.
  store.incomingStorePacket = (client, packet) => put(client, { ...packet, brokerId: labelOf(client) });
  store.incomingGetPacket = async (client, packet) => {
    const stored = await get(client, packet);
    const isOwn = stored.brokerId?.startsWith(STAMP)
      ? stored.brokerId === labelOf(client)
      : stampOf(client) &&
        packet.dup &&
        stored.topic === packet.topic &&
        Buffer.from(stored.payload ?? "").equals(Buffer.from(packet.payload ?? ""));
    if (packet.cmd === "publish" && !isOwn) throw new Error("no such packet");
    return stored;
  };
}
