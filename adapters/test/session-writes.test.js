import assert from "node:assert/strict";
import { test } from "node:test";
import { Aedes } from "aedes";
import { SessionWrites } from "../aedes/src/session-writes.js";
import { hideStamps, stampsOf } from "../aedes/src/sessions.js";

/** @param {import("node:test").TestContext} t */
async function startBroker(t) {
  /** @type {any} */
  const broker = await Aedes.createBroker();
  t.after(() => broker.close());
  hideStamps(broker.persistence);
  return { store: broker.persistence, writes: new SessionWrites(broker) };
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
