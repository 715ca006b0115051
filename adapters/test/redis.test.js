import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { after, before, describe, test } from "node:test";
import { Aedes } from "aedes";
import { SessionWrites } from "../aedes/src/session-writes.js";
import { hideStamps, joinStore, stampsOf } from "../aedes/src/sessions.js";
import { freePort, Program } from "./harness.js";

const require = createRequire(import.meta.url);
/** @type {any[]} */
const [inRedis, Redis] = ["aedes-persistence-redis", "ioredis"].map((name) => require(name));

for (const runsScripts of [true, false])
  describe(`With sessions in a Redis that ${runsScripts ? "runs" : "forbids"} scripts`, { timeout: 600_000 }, () => {
    /** @type {Program} */
    let server;
    /** @type {any} */
    let redis;
    /** @type {any} */
    let broker;
    /** @type {any} */
    let store;
    /** @type {SessionWrites} */
    let writes;
    let sent = 0;

    before(async () => {
      const port = await freePort();
      server = new Program(["redis-server", "--bind", "127.0.0.1", "--port", `${port}`, "--save", ""], process.env);
      await server.printed("Ready to accept connections");
      redis = new Redis({ host: "127.0.0.1", port });
      if (!runsScripts) await redis.acl("SETUSER", "default", "-eval");
      store = inRedis({ conn: redis });
      // As a minifier would.
      Object.defineProperty(store.asyncPersistence.constructor, "name", { value: "a" });
      broker = await Aedes.createBroker({ persistence: store });
      hideStamps(store);
      writes = new SessionWrites(broker);
    });

    after(() => {
      broker.close();
      redis.disconnect();
      return server.stop();
    });

    /** @type {(id: string, stamp: string) => Promise<void>} */
    async function begin(id, stamp) {
      await writes.restamp(id, "", stamp);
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
    const discard = (id) => writes.discard(id, "old", () => {});
    /** Does what another broker would for the device's next connection. @param {string} id */
    async function replace(id) {
      await writes.discard(id, (await stampsOf(store, id))[0] ?? "", () => {});
      await begin(id, "new");
      await sendTo(id);
    }
    /** @param {string} id */
    const isQueuedFor = async (id) =>
      (await store.subscriptionsByTopic("news")).some((/** @type {any} */ { clientId }) => clientId === id);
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
      assert.equal(await isQueuedFor("pump"), false);
      assert.deepEqual(await queueOf("bystander"), [message]);
    });

    test("a late discard spares the next session", async () => {
      await begin("late", "new");
      await sendTo("late");
      await assert.rejects(discard("late"), /replaced/);
      assert.deepEqual(await sessionOf("late"), [["new"], 1, 1]);
    });

    // A script removes the queue before the stamp.
    if (!runsScripts)
      test("the queue of a half-discarded session goes, and that of an unstamped one stays", async () => {
        await store.addSubscriptions({ id: "unstamped" }, [{ topic: "news", qos: 2 }]);
        await sendTo("half", "unstamped");
        for (const id of ["half", "unstamped"]) await writes.finishDiscard(id);
        assert.deepEqual(await sessionOf("half"), [[], 0, 0]);
        assert.deepEqual(await sessionOf("unstamped"), [[], 1, 1]);
      });

    test("writes end though their broadcasts are lost", async (t) => {
      t.mock.method(broker, "publish", () => {});
      await joinStore(store, "east");
      await writes.restamp("unheard", "", "old");
      await writes.restamp("unheard", "old", "new");
      assert.deepEqual([await joinStore(store, "east"), await stampsOf(store, "unheard")], [["east"], ["new"]]);
    });

    test("a stamp that the store has lost comes back with the next subscription, but not into another session", async () => {
      await begin("succeeded", "new");
      for (const client of [{ id: "forgotten" }, { id: "succeeded" }]) {
        writes.keepStamped(client, "old");
        await store.addSubscriptions(client, [{ topic: "news", qos: 2 }]);
      }
      assert.deepEqual([await stampsOf(store, "forgotten"), await stampsOf(store, "succeeded")], [["old"], ["new"]]);
    });

    test("an unreleased message of QoS 2 counts only in its own session", async () => {
      const [first, resumed, next, clean] = ["old", "old", "new", ""].map((stamp) => {
        const client = { id: "sender" };
        if (stamp) writes.keepStamped(client, stamp);
        return client;
      });
      const packet = { cmd: "publish", topic: "log", payload: Buffer.from("same"), qos: 2, messageId: 1 };
      await store.incomingStorePacket(first, packet);
      assert.equal((await store.incomingGetPacket(resumed, packet)).topic, "log");
      for (const client of [next, clean]) await assert.rejects(store.incomingGetPacket(client, packet));
    });

    const todo = !runsScripts && "journal/bugs/a-store-without-scripts-takes-a-late-discard.md";
    /** @type {Record<string, (id: string) => Promise<void>>} */
    const lateWrites = {
      discard,
      stamp: (id) => writes.restamp(id, "old", "late"),
      "clean start": (id) => {
        const client = { id };
        writes.expectCleanStart(client, "old");
        return store.cleanSubscriptions(client);
      },
    };
    for (const [name, write] of Object.entries(lateWrites)) {
      test(`a ${name} that is held up at any step spares the next session`, { todo }, async (t) => {
        for (let heldStep = 0; ; heldStep++) {
          const id = `${name} ${heldStep}`;
          await begin(id, "old");
          await sendTo(id);
          let steps = 0;
          const calls = ["eval", "hdel", "del", "srem", "hmsetBuffer", "hgetallBuffer", "lindex"].map((call) => [
            redis,
            call,
          ]);
          for (const [target, call] of [...calls, [broker, "publish"]]) {
            const send = target[call].bind(target);
            t.mock.method(target, call, (/** @type {unknown[]} */ ...words) => {
              if (steps++ !== heldStep) return send(...words);
              t.mock.restoreAll();
              return (held = replace(id).then(() => send(...words)));
            });
          }
          /** @type {Promise<unknown> | undefined} */
          let held;
          await write(id).catch((error) => assert.match(error.message, /replaced/));
          t.mock.restoreAll();
          if (!held) return assert.ok(heldStep > 0);
          await held;
          assert.deepEqual(await sessionOf(id), [["new"], 1, 1], id);
          assert.ok(await isQueuedFor(id), id);
          assert.ok(await redis.sismember("clients", id), id);
        }
      });
    }
  });
