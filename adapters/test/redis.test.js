import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { after, before, describe, test } from "node:test";
import { Aedes } from "aedes";
import { discardSession, finishDiscard, hideStamps, joinStore, setStamp, stampsOf } from "../aedes/src/sessions.js";
import { freePort, Program } from "./harness.js";

const require = createRequire(import.meta.url);
/** @type {any[]} */
const [inRedis, Redis] = ["aedes-persistence-redis", "ioredis"].map((name) => require(name));

describe("With sessions in Redis", { timeout: 600_000 }, () => {
  /** @type {Program} */
  let server;
  /** @type {any} */
  let redis;
  /** @type {any} */
  let broker;
  /** @type {any} */
  let store;
  let sent = 0;

  before(async () => {
    const port = await freePort();
    server = new Program(["redis-server", "--bind", "127.0.0.1", "--port", `${port}`, "--save", ""], process.env);
    await server.printed("Ready to accept connections");
    redis = new Redis({ host: "127.0.0.1", port });
    store = inRedis({ conn: redis });
    broker = await Aedes.createBroker({ persistence: store });
    hideStamps(store);
  });

  after(() => {
    broker.close();
    redis.disconnect();
    return server.stop();
  });

  /** @type {(id: string, stamp: string) => Promise<void>} */
  async function begin(id, stamp) {
    await setStamp(store, id, stamp);
    await store.addSubscriptions({ id }, [{ topic: "news", qos: 2 }]);
  }

  /** @param {string[]} ids */
  const sendTo = (...ids) =>
    store.outgoingEnqueueCombi(
      ids.map((clientId) => ({ clientId })),
      { topic: "news", payload: "text", qos: 2, brokerId: "east", brokerCounter: ++sent },
    );
  /** @param {string} id */
  const queueOf = (id) => store.outgoingStream({ id }).toArray();
  /** @param {string} id */
  const discard = (id) => discardSession(store, { id }, "old", () => {});
  /** Its stamps, and how many subscriptions and messages it has. @param {string} id */
  const sessionOf = async (id) => [
    await stampsOf(store, id),
    (await store.subscriptionsByClient({ id })).length,
    (await queueOf(id)).length,
  ];

  test("a discard leaves another device's messages as they were", async () => {
    await Promise.all([begin("pump", "old"), begin("bystander", "old")]);
    await sendTo("pump", "bystander");
    const [message] = await queueOf("bystander");
    await discard("pump");
    assert.deepEqual(await sessionOf("pump"), [[], 0, 0]);
    assert.deepEqual(await queueOf("bystander"), [message]);
  });

  test("a late discard spares the next session", async () => {
    await begin("late", "new");
    await sendTo("late");
    await assert.rejects(discard("late"), /replaced/);
    assert.deepEqual(await sessionOf("late"), [["new"], 1, 1]);
  });

  test("the queue of a half-discarded session goes, and that of an unstamped one stays", async () => {
    await store.addSubscriptions({ id: "unstamped" }, [{ topic: "news", qos: 2 }]);
    await sendTo("half", "unstamped");
    for (const id of ["half", "unstamped"]) await finishDiscard(store, id);
    assert.deepEqual(await sessionOf("half"), [[], 0, 0]);
    assert.deepEqual(await sessionOf("unstamped"), [[], 1, 1]);
  });

  test(
    "a removal that is held up on its way spares the next session",
    { todo: "journal/bugs/a-held-up-discard-reaches-the-next-session.md" },
    async (t) => {
      await begin("held", "old");
      const held = t.mock.method(redis, "hdel", async (/** @type {unknown[]} */ ...words) => {
        held.mock.restore();
        await discard("held");
        await begin("held", "new");
        return redis.hdel(...words);
      });
      await discard("held");
      assert.deepEqual(await sessionOf("held"), [["new"], 1, 0]);
    },
  );

  test("writes end though their broadcasts are lost", async (t) => {
    t.mock.method(broker, "publish", () => {});
    await joinStore(store, "east");
    await setStamp(store, "unheard", "old");
    await setStamp(store, "unheard", "new");
    assert.deepEqual([await joinStore(store, "east"), await stampsOf(store, "unheard")], [["east"], ["new"]]);
  });
});
