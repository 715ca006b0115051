import assert from "node:assert/strict";
import { AsyncLocalStorage } from "node:async_hooks";
import { mkdtempSync, rmSync } from "node:fs";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { Aedes } from "aedes";
import { SessionWrites } from "../aedes/src/session-writes.js";
import { hideStamps, joinStore, stampsOf } from "../aedes/src/sessions.js";
import { refuseUnsafeSharing } from "../aedes/src/shared-stores.js";
import { freePort, Program, until } from "./harness.js";

const require = createRequire(import.meta.url);
/** @type {any} */
const Redis = require("ioredis");
/** @type {(options: object, release?: string) => any} */
const inRedis = (options, release = "") => require(`aedes-persistence-redis${release}`)(options);

/** Set for what happens while a write is held up. */
const isMeanwhile = new AsyncLocalStorage();

const kinds = [
  { kind: "a Redis that runs scripts", forbidden: [] },
  { kind: "a Redis that forbids scripts", forbidden: ["-eval"] },
  { kind: "a Redis cluster", forbidden: [], isCluster: true },
  { kind: "a Redis that runs scripts, by release 12 of its store", forbidden: [], release: "-12" },
  { kind: "a Redis that forbids scripts and transactions", forbidden: ["-eval", "-@transaction"], isUnsafe: true },
  { kind: "a Redis cluster that forbids scripts", forbidden: ["-eval"], isCluster: true, isUnsafe: true },
];

for (const { kind, forbidden, isCluster, isUnsafe, release = "" } of kinds)
  describe(`With sessions in ${kind}`, { timeout: 600_000 }, () => {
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
    let folder = "";

    /** Another broker of that store. @type {Awaited<ReturnType<typeof startBroker>>} */
    let other;

    /** @type {(port: number, mq?: any) => Promise<{ redis: any, store: any, broker: any, writes: SessionWrites }>} */
    async function startBroker(port, mq) {
      const [address, keyPrefix] = [{ host: "127.0.0.1", port }, "mqtt:"];
      const redis = isCluster ? new Redis.Cluster([address], { keyPrefix }) : new Redis({ ...address, keyPrefix });
      const store = inRedis({ conn: redis, cluster: isCluster }, release);
      // As a minifier would.
      Object.defineProperty(store.asyncPersistence.constructor, "name", { value: "a" });
      /** @type {any} */
      const broker = await Aedes.createBroker({ persistence: store, mq });
      hideStamps(store);
      return { redis, store, broker, writes: new SessionWrites(broker) };
    }

    before(async () => {
      const port = await freePort();
      folder = mkdtempSync(join(tmpdir(), "twinlog-"));
      const flags = `--bind 127.0.0.1 --port ${port} --cluster-enabled ${isCluster ? "yes" : "no"}`;
      const bus = `--cluster-announce-ip 127.0.0.1 --cluster-port ${await freePort()}`;
      server = new Program(
        ["redis-server", ...`${flags} ${bus}`.split(" "), "--dir", folder, "--save", ""],
        process.env,
      );
      await server.printed("Ready to accept connections");
      const admin = new Redis({ host: "127.0.0.1", port });
      await admin.acl("SETUSER", "default", ...forbidden);
      if (isCluster) {
        await admin.cluster("ADDSLOTSRANGE", 0, 16383);
        await until(async () => (await admin.cluster("INFO")).includes("cluster_state:ok"));
      }
      admin.disconnect();
      ({ redis, store, broker, writes } = await startBroker(port));
      other = await startBroker(port, broker.mq);
    });

    after(async () => {
      for (const each of [broker, other.broker]) each.close();
      for (const each of [redis, other.redis]) each.disconnect();
      await server.stop();
      rmSync(folder, { recursive: true });
    });

    /** @type {(id: string, stamp: string) => { id: string }} */
    function connected(id, stamp) {
      const client = { id };
      writes.keepStamped(client, stamp);
      return client;
    }

    /** @type {(id: string, stamp: string) => Promise<void>} */
    async function begin(id, stamp) {
      await writes.restamp(id, "", stamp);
      await store.addSubscriptions(connected(id, stamp), [{ topic: "news", qos: 2 }]);
    }

    const newMessage = () => ({ topic: "news", payload: "text", qos: 2, brokerId: "east", brokerCounter: ++sent });
    /** As a broker does that takes them for subscribers. @param {string[]} ids */
    const sendTo = (...ids) =>
      store.outgoingEnqueueCombi(
        ids.map((clientId) => ({ clientId, topic: "news" })),
        newMessage(),
      );
    /** @param {string} id */
    const queueOf = (id) => store.outgoingStream({ id }).toArray();
    /** @param {string} id */
    const discard = (id) => writes.discard(id, "old", () => {});
    /** The other broker begins the device's next session, and queues a message for it. @param {string} id */
    async function replace(id, topic = "news") {
      await other.writes.discard(id, (await stampsOf(other.store, id))[0] ?? "", () => {});
      await other.writes.restamp(id, "", "new");
      await other.store.addSubscriptions({ id }, [{ topic, qos: 2 }]);
      await other.store.outgoingEnqueueCombi([{ clientId: id, topic }], { ...newMessage(), topic });
    }
    /** @param {string} id */
    const isQueuedFor = async (id, topic = "news") =>
      (await store.subscriptionsByTopic(topic)).some((/** @type {any} */ { clientId }) => clientId === id);
    /** Its stamps, and how many subscriptions and messages it has. @param {string} id */
    const sessionOf = async (id) => [
      await stampsOf(store, id),
      (await store.subscriptionsByClient({ id })).length,
      (await queueOf(id)).length,
    ];

    test("one UNSUBSCRIBE may have 35,000 filters", async () => {
      await begin("gateway", "old");
      const filters = Array.from({ length: 35_000 }, (_, i) => `${i}`);
      await store.removeSubscriptions(connected("gateway", "old"), ["news", ...filters]);
      assert.deepEqual(await store.subscriptionsByClient({ id: "gateway" }), []);
      await discard("gateway");
    });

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

    test("the queue of a half-discarded session goes, and that of an unstamped one stays", async () => {
      await store.addSubscriptions({ id: "unstamped" }, [{ topic: "news", qos: 2 }]);
      for (const clientId of ["half", "unstamped"]) await store.outgoingEnqueue({ clientId }, newMessage());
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

    test(`a second broker is ${isUnsafe ? "refused" : "let in"}`, async () => {
      await refuseUnsafeSharing(store, "east", []);
      const joined = refuseUnsafeSharing(other.store, "west", []);
      await (isUnsafe ? assert.rejects(joined, /west cannot share its store with east/) : joined);
      await refuseUnsafeSharing(store, "east", []);
    });

    test("a message is queued if any filter that it matched is still stored", async () => {
      await begin("overlapping", "old");
      const recipients = ["+", "news", "#"].map((topic) => ({ clientId: "overlapping", topic }));
      await store.outgoingEnqueueCombi(recipients, newMessage());
      assert.notDeepEqual(await queueOf("overlapping"), []);
    });

    test("a stamp that the store has lost comes back with the next subscription, but not into another session", async () => {
      await begin("succeeded", "new");
      await store.addSubscriptions(connected("forgotten", "old"), [{ topic: "news", qos: 2 }]);
      await assert.rejects(
        store.addSubscriptions(connected("succeeded", "old"), [{ topic: "news", qos: 2 }]),
        /replaced/,
      );
      assert.deepEqual([await stampsOf(store, "forgotten"), await stampsOf(store, "succeeded")], [["old"], ["new"]]);
    });

    test("an unreleased message of QoS 2 counts only in its own session", async (t) => {
      if (store.cleanIncoming) return t.skip("this store ends them with their session");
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

    test("a broker that is behind the news queues nothing for the next session", async () => {
      await begin("behind", "old");
      await replace("behind", "other");
      await sendTo("behind");
      assert.deepEqual(await sessionOf("behind"), [["new"], 1, 1]);
    });

    test("a broker that has missed one session's end obeys the next one's", async (t) => {
      await begin("missed", "old");
      t.mock.method(broker, "publish", (/** @type {unknown} */ _, /** @type {() => void} */ done) => done());
      await discard("missed");
      await writes.restamp("missed", "", "new");
      t.mock.restoreAll();
      await store.addSubscriptions(connected("missed", "new"), [{ topic: "news", qos: 2 }]);
      await writes.discard("missed", "new", () => {});
      assert.equal(await isQueuedFor("missed"), false);
    });

    /**
     * Runs a write on a new session for each of its requests and broadcasts, and holds up that one and those behind it.
     * @param {import("node:test").TestContext} t
     * @param {Record<"write" | "meanwhile" | "check", (id: string) => Promise<unknown>>} steps
     */
    async function holdUpEachStep(t, { write, meanwhile, check }) {
      for (let heldStep = 0; ; heldStep++) {
        const id = `${t.name} ${heldStep}`;
        await begin(id, "old");
        await Promise.all([sendTo(id), sendTo(id)]);
        let steps = 0;
        /** @type {Promise<unknown> | undefined} */
        let held;
        for (const [target, call] of [
          [Redis.prototype, "sendCommand"],
          [broker, "publish"],
        ]) {
          const send = target[call];
          /** @type {(this: unknown, ...words: any[]) => unknown} */
          const sendLate = function (...words) {
            if (isMeanwhile.getStore() || steps++ < heldStep) return send.apply(this, words);
            held ??= isMeanwhile.run(true, meanwhile, id);
            return held.then(() => send.apply(this, words));
          };
          t.mock.method(target, call, sendLate);
        }
        await write(id).catch((error) => assert.match(error.message, /replaced/));
        await held;
        t.mock.restoreAll();
        if (!held) return assert.ok(heldStep > 0);
        await check(id);
      }
    }

    test("a discard deletes the queue, though its first message is acknowledged at any step", (t) =>
      holdUpEachStep(t, {
        write: discard,
        meanwhile: (id) => other.redis.lpop(`outgoing:${encodeURIComponent(id)}`),
        check: async (id) => assert.deepEqual(await sessionOf(id), [[], 0, 0], id),
      }));

    /** @type {Record<string, (id: string) => Promise<void>>} */
    const lateWrites = {
      discard,
      stamp: (id) => writes.restamp(id, "old", "late"),
      "clean start": (id) => {
        const client = { id };
        writes.expectCleanStart(client, "old");
        return store.cleanSubscriptions(client);
      },
      message: sendTo,
      subscription: (id) => store.addSubscriptions(connected(id, "old"), [{ topic: "more", qos: 2 }]),
    };
    for (const [name, write] of isUnsafe ? [] : Object.entries(lateWrites)) {
      const topic = name === "message" ? "other" : "news";
      test(`a ${name} that is held up at any step spares the next session`, (t) =>
        holdUpEachStep(t, {
          write,
          meanwhile: (id) => replace(id, topic),
          async check(id) {
            assert.deepEqual(await sessionOf(id), [["new"], 1, 1], id);
            assert.ok(await isQueuedFor(id, topic), id);
            assert.ok(await redis.sismember("clients", id), id);
          },
        }));
    }

    test("an ended session's connection removes no subscription of the next", async () => {
      await begin("leaving", "new");
      await assert.rejects(store.removeSubscriptions(connected("leaving", "old"), ["news"]), /replaced/);
      assert.deepEqual([await sessionOf("leaving"), await isQueuedFor("leaving")], [[["new"], 1, 0], true]);
      await store.removeSubscriptions(connected("leaving", "new"), ["news"]);
      assert.deepEqual([await sessionOf("leaving"), await isQueuedFor("leaving")], [[["new"], 0, 0], false]);
    });
  });

test("a session begins on a connection that pipelines by itself", { timeout: 600_000 }, async (t) => {
  const port = await freePort();
  const server = new Program(["redis-server", "--bind", "127.0.0.1", "--port", `${port}`, "--save", ""], process.env);
  await server.printed("Ready to accept connections");
  const redis = new Redis({ host: "127.0.0.1", port, enableAutoPipelining: true });
  /** @type {any} */
  const broker = await Aedes.createBroker({ persistence: inRedis({ conn: redis }) });
  t.after(() => {
    broker.close();
    redis.disconnect();
    return server.stop();
  });
  await new SessionWrites(broker).restamp("pump", "", "new");
  assert.deepEqual(await stampsOf(broker.persistence, "pump"), ["new"]);
});
