import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { test } from "node:test";
import { Aedes } from "aedes";
import { SessionWrites } from "../aedes/src/session-writes.js";
import { hideStamps, stampsOf } from "../aedes/src/sessions.js";
import { until } from "./harness.js";

/** @type {any} */
const inMemory = createRequire(import.meta.url)("aedes-persistence");

/** Its store tells of its changes as that for MongoDB does. @param {import("node:test").TestContext} t */
async function startBroker(t, persistence = inMemory({ broadcastSubscriptions: true })) {
  /** @type {any} */
  const broker = await Aedes.createBroker({ persistence });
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

test("a discard also clears a message that was still on its way to the queue", async (t) => {
  const persistence = inMemory({ broadcastSubscriptions: true });
  const enqueue = persistence.outgoingEnqueueCombi.bind(persistence);
  persistence.outgoingEnqueueCombi = (/** @type {unknown[]} */ ...words) =>
    until(async () => (await persistence.subscriptionsByTopic("news")).length === 0).then(() => enqueue(...words));
  const { store, writes, topicsFor } = await startBroker(t, persistence);
  await writes.restamp("pump", "", "old");
  await store.addSubscriptions({ id: "pump" }, [{ topic: "news", qos: 1 }]);
  const late = store.outgoingEnqueueCombi([{ clientId: "pump", topic: "news" }], message("news"));
  await Promise.all([writes.discard("pump", "old", () => {}), late]);
  assert.deepEqual(await topicsFor({ id: "pump" }), []);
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
