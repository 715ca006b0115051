import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { test } from "node:test";
import { Aedes } from "aedes";
import { SessionWrites } from "../aedes/src/session-writes.js";
import { hideStamps, stampsOf } from "../aedes/src/sessions.js";

/** @type {any} */
const inMemory = createRequire(import.meta.url)("aedes-persistence");

/** Its store tells of its changes as that for MongoDB does. @param {import("node:test").TestContext} t */
async function startBroker(t) {
  /** @type {any} */
  const broker = await Aedes.createBroker({ persistence: inMemory({ broadcastSubscriptions: true }) });
  t.after(() => broker.close());
  hideStamps(broker.persistence);
  const store = broker.persistence;
  /** @param {{ id: string }} client */
  const topicsFor = async (client) =>
    (await store.outgoingStream(client).toArray()).map((/** @type {{ topic: string }} */ { topic }) => topic);
  return { store, topicsFor, writes: new SessionWrites(broker) };
}

test("a SUBSCRIBE puts back a lost stamp, and does not read its session for each filter", async (t) => {
  const { store, writes } = await startBroker(t);
  const client = { id: "gateway" };
  writes.keepStamped(client, "own");
  const reads = t.mock.method(store, "subscriptionsByClient");
  await Promise.all(Array.from({ length: 500 }, (_, i) => store.addSubscriptions(client, [{ topic: `${i}`, qos: 1 }])));
  assert.ok(reads.mock.callCount() <= 2, `${reads.mock.callCount()} reads`);
  assert.deepEqual(await stampsOf(store, client.id), ["own"]);
});

let sent = 0;
/** @param {string} topic */
const message = (topic) => ({
  cmd: "publish",
  topic,
  payload: "text",
  qos: 1,
  brokerId: "east",
  brokerCounter: ++sent,
});

test("a session gets what was sent to it or matches it, and nothing that was queued for an ended one", async (t) => {
  const { store, writes, topicsFor } = await startBroker(t);
  const client = { id: "pump" };
  await writes.finishDiscard(client.id);
  writes.keepStamped(client, "new");
  await store.addSubscriptions(client, [{ topic: "own/+", qos: 1 }]);
  /** @param {{ topic: string }} packet */
  const queue = (packet) => store.outgoingEnqueueCombi([{ clientId: client.id, topic: packet.topic }], packet);
  const unacknowledged = message("unsubscribed");
  for (const packet of [message("ended"), message("own/1"), unacknowledged]) await queue(packet);
  await store.outgoingUpdate(client, { ...unacknowledged, messageId: 1 });
  await store.outgoingEnqueue({ clientId: client.id }, message("direct"));
  assert.deepEqual(await topicsFor(client), ["own/1", "unsubscribed", "direct"]);
  await queue(message("ended"));
  await store.addSubscriptions(client, [{ topic: "ended", qos: 1 }]);
  assert.deepEqual(await topicsFor(client), ["own/1", "unsubscribed", "direct"]);
});

test("a discard clears a long queue with repeated messages, and does not read its session for each", async (t) => {
  const { store, writes, topicsFor } = await startBroker(t);
  await writes.restamp("pump", "", "old");
  for (let i = 0; i < 500; i++)
    await store.outgoingEnqueueCombi(Array(i % 100 ? 1 : 2).fill({ clientId: "pump" }), message("news"));
  const reads = t.mock.method(store, "subscriptionsByClient");
  await writes.discard("pump", "old", () => {});
  assert.deepEqual(await topicsFor({ id: "pump" }), []);
  assert.ok(reads.mock.callCount() < 50, `${reads.mock.callCount()} reads`);
});
