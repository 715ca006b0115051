import { RESERVED_ID } from "./stored-topics.js";

/**
 * @import { Client } from "aedes"
 * @import { Broker } from "./admissions.js"
 */

const STAND_IN = `${RESERVED_ID}/present`;

/**
 * Aedes says that a session is present only if it has a subscription. This shows it one that is then refused, and was never stored.
 * @param {Broker} broker
 * @returns {(client: Client) => void} has that client's CONNACK say that its session is present
 */
export function announceBareSessions(broker) {
  const { persistence: store, authorizeSubscribe } = broker;
  const [read, remove] = [store.subscriptionsByClient.bind(store), store.removeSubscriptions.bind(store)];
  /** Until Aedes has asked for their subscriptions. @type {Map<string, Client>} */
  const due = new Map();
  store.subscriptionsByClient = (owner) =>
    !owner.withStamp && due.delete(owner.id)
      ? read(owner).then((stored) => [...stored, { topic: STAND_IN }])
      : read(owner);
  store.removeSubscriptions = (owner, filters) =>
    filters.length === 1 && filters[0] === STAND_IN ? Promise.resolve() : remove(owner, filters);
  broker.authorizeSubscribe = (client, asked, done) =>
    asked.topic === STAND_IN ? done(null, null) : authorizeSubscribe.call(broker, client, asked, done);

  return (client) => {
    if (client.conn.destroyed) return;
    due.set(client.id, client);
    client.conn.once("close", () => due.get(client.id) === client && due.delete(client.id));
  };
}
