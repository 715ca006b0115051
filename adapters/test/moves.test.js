import assert from "node:assert/strict";
import { once } from "node:events";
import { createRequire } from "node:module";
import { join } from "node:path";
import { Readable } from "node:stream";
import { after, before, describe, test } from "node:test";
import { setImmediate as nextTurn, setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Aedes } from "aedes";
import { useTwinlog } from "../aedes/src/index.js";
import { freePort, home, serve, Site, until } from "./harness.js";
import { RawDevice } from "./raw-device.js";

const require = createRequire(import.meta.url);

const fail = () => Promise.reject(new Error("the store has failed"));

describe("A device that moves between brokers", { timeout: 900_000 }, () => {
  const site = new Site();
  /** @type {(() => unknown)[]} */
  const stops = [];
  /** By their names. Each has a `port`. @type {Record<string, any>} */
  const brokers = {};
  /** What Aedes has warned of, and has set aside. @type {string[]} */
  const reports = [];
  let redisAddress = {};

  /** @type {(name: string, persistence?: any, mq?: unknown) => Promise<void>} */
  async function startAedes(name, persistence, mq) {
    const agent = await site.startAgent(name);
    /** @type {any} */
    const broker = await Aedes.createBroker({
      persistence,
      mq,
      authorizePublish: (client, packet, done) => Promise.resolve(broker.hook?.(client, packet)).then(() => done(null)),
    });
    stops.push(promisify(broker.close.bind(broker)), () => persistence?.destroy());
    broker.on("undelivered", (/** @type {any} */ { payload }, /** @type {string} */ id) =>
      reports.push(`${id} ${payload}`),
    );
    await useTwinlog(broker, { socket: site.socketOf(name), timeoutMs: 300_000, warn: (text) => reports.push(text) })
      .ready;
    brokers[name] = Object.assign(broker, { agent, port: await serve(broker) });
  }

  async function startArtemis() {
    const port = await freePort();
    const program = site.start([join(home, "examples/artemis/run"), "artemis", `${port}`]);
    await (await program.printed("Artemis is listening")).printed("Twinlog admits");
    brokers.artemis = { port };
  }

  before(async () => {
    await site.up(1);
    const [address, address12] = [await site.startRedis(), await site.startRedis()];
    redisAddress = address;
    const inRedis = () => require("aedes-persistence-redis")(address);
    await Promise.all([
      startAedes("memory"),
      startAedes("other"),
      startAedes("redis", inRedis()).then(() => startAedes("twin", inRedis(), brokers.redis.mq)),
      startAedes("redis-12", require("aedes-persistence-redis-12")(address12)),
      startArtemis(),
      site.twinlog("users add ada --roles devices", "key"),
    ]);
  });

  after(async () => {
    for (const stop of stops) await stop();
    await site.close();
  });

  /** @type {(name: string, id: string) => ReturnType<Site["connect"]>} */
  const resume = (name, id) => site.connectPatiently(brokers[name].port, id, { clean: false });

  /** @type {(name: string, id: string, ...filters: string[]) => Promise<boolean>} */
  async function visit(name, id, ...filters) {
    const device = await resume(name, id);
    if (filters.length > 0) await device.subscribeAsync(filters, { qos: 2 });
    await device.endAsync();
    return device.hadSession;
  }

  /** Aedes answers a message of QoS 2 once it has queued it. @type {(name: string, topic: string, text: string) => Promise<void>} */
  async function send(name, topic, text) {
    const sender = await site.connectPatiently(brokers[name].port, "sender");
    await sender.publishAsync(topic, text, { qos: 2 });
    await sender.endAsync();
  }

  /** All that a device has got, once a last message has come back to it. @param {Awaited<ReturnType<Site["connect"]>>} device */
  async function heardBy(device) {
    const echo = `echo/${device.options.clientId}`;
    await device.subscribeAsync(echo, { qos: 2 });
    await device.publishAsync(echo, "", { qos: 2 });
    await until(() => device.received.includes(`${echo} `));
    await device.unsubscribeAsync(echo);
    await device.endAsync();
    return device.received.slice(0, -1).map((line) => line.split(" ")[1]);
  }

  /** Gives what each of these brokers publishes on a topic. @type {(topic: string, ...names: string[]) => Promise<() => Promise<string[]>>} */
  async function listen(topic, ...names) {
    const readers = await Promise.all(
      names.map((name) => site.connectPatiently(brokers[name].port, `${name}/${topic}`)),
    );
    await Promise.all(readers.map((reader) => reader.subscribeAsync(topic, { qos: 2 })));
    return async () => (await Promise.all(readers.map(heardBy))).flat();
  }

  /** The time within which a device repeats its messages has then passed. @param {RawDevice} device */
  async function goOn(device) {
    await device.ask({ cmd: "pingreq" }, "pingresp");
    await sleep(3100);
    await device.ask({ cmd: "pingreq" }, "pingresp");
  }

  const routes = [
    ["memory", "other"],
    ["redis", "other"],
    ["redis-12", "redis"],
    ["memory", "artemis"],
    ["artemis", "redis"],
  ];

  for (const [here, there] of routes) {
    /** @type {(name: string, scenario: (id: string) => Promise<void>) => unknown} */
    const scenario = (name, run) => test(`from ${here} to ${there}, ${name}`, () => run(`${here}-${there}-${++count}`));
    let count = 0;

    scenario("uses a number again that it has released there", async (id) => {
      const heard = await listen(id, here);
      const first = await RawDevice.connect(brokers[here].port, id);
      await first.subscribe("orders");
      await first.publish(id, "same");
      await (await RawDevice.connect(brokers[there].port, id)).release();
      const back = await RawDevice.connect(brokers[here].port, id);
      await back.publish(id, "same", true);
      await back.release();
      assert.deepEqual(await heard(), ["same", "same"]);
    });

    scenario("has a message of QoS 2 delivered once, wherever it repeats it", async (id) => {
      const heard = await listen(id, here, there);
      const first = await RawDevice.connect(brokers[here].port, id);
      await first.publish(id, "once");
      const second = await RawDevice.connect(brokers[there].port, id);
      await second.publish(id, "once", true);
      second.leave();
      const back = await RawDevice.connect(brokers[here].port, id);
      await back.publish(id, "once", true);
      await back.release();
      assert.deepEqual(await heard(), ["once"]);
    });

    scenario("is heard if it begins its numbers again", async (id) => {
      const heard = await listen(id, there);
      await (await RawDevice.connect(brokers[here].port, id)).publish(id, "same");
      const second = await RawDevice.connect(brokers[there].port, id);
      await second.publish(id, "same");
      await second.release();
      assert.deepEqual(await heard(), ["same"]);
    });

    if (here === "memory" || here === "artemis") {
      scenario("is heard if it has forgotten its message, and the first try of an equal one is lost", async (id) => {
        const heard = await listen(id, there);
        await (await RawDevice.connect(brokers[here].port, id)).publish(id, "same");
        await goOn(await RawDevice.connect(brokers[there].port, id));
        await (await RawDevice.connect(brokers[there].port, id)).publish(id, "same", true);
        assert.deepEqual(await heard(), ["same"]);
      });

      scenario("has a message delivered once that it repeats late, and again on its next connection", async (id) => {
        const heard = await listen(id, there);
        await (await RawDevice.connect(brokers[here].port, id)).publish(id, "once");
        const slow = await RawDevice.connect(brokers[there].port, id);
        await goOn(slow);
        await slow.publish(id, "once", true);
        await (await RawDevice.connect(brokers[there].port, id)).publish(id, "once", true);
        assert.deepEqual(await heard(), []);
      });
    }

    scenario("does not resume the session that it has left behind", async (id) => {
      assert.deepEqual([await visit(here, id, id), await visit(here, id)], [false, true]);
      assert.equal(await visit(there, id), false);
      await send(here, id, "unwanted");
      const back = await resume(here, id);
      assert.deepEqual([back.hadSession, await heardBy(back)], [false, []]);
    });

    if (here === "artemis") continue;

    scenario("gets its backlog by subscribing again, and the rest is set aside", async (id) => {
      await visit(here, id, `${id}/#`);
      for (const text of ["rest", "one", "two"]) await send(here, `${id}/${text === "rest" ? "b" : "a"}`, text);
      await visit(there, id);
      assert.equal(await visit(here, id), false);
      const back = await resume(here, id);
      await back.subscribeAsync(`${id}/a`, { qos: 1 });
      await until(() => back.received.length === 2);
      assert.deepEqual(await heardBy(back), ["one", "two"]);
      assert.ok(!reports.includes(`${id} rest`));

      await send(here, `${id}/a`, "three");
      const again = await resume(here, id);
      assert.deepEqual([again.hadSession, await heardBy(again)], [true, ["three"]]);
      assert.deepEqual(
        reports.filter((text) => text.includes(id)).map((text) => text.split(",")[0]),
        [`Set aside 1 of the messages for "${id}"`, `${id} rest`],
      );
      assert.deepEqual(await heardBy(await resume(here, id)), []);
    });

    scenario("is served again, though it had left a message and no subscription", async (id) => {
      const first = await RawDevice.connect(brokers[here].port, id);
      await first.subscribe(`${id}/old`, 1);
      await send(here, `${id}/old`, "old");
      await first.next("publish");
      await first.ask({ cmd: "unsubscribe", messageId: 3, unsubscriptions: [`${id}/old`] }, "unsuback");
      await visit(there, id);
      await visit(here, id, `${id}/new`);
      await send(here, `${id}/new`, "new");
      const back = await RawDevice.connect(brokers[here].port, id);
      assert.equal(`${(await back.next("publish")).payload}`, "new");
      assert.ok(reports.includes(`${id} old`));
    });

    for (const qos of [1, 2]) {
      scenario(`gets a message that was on its way with QoS ${qos} ${qos === 1 ? "" : "not "}again`, async (id) => {
        const first = await RawDevice.connect(brokers[here].port, id);
        await first.subscribe(id, qos);
        // On Redis, the one copy of the message has whatever number and QoS this subscriber has got it with.
        const neighbour = await RawDevice.connect(brokers[here].port, `beside-${id}`);
        await neighbour.subscribe(id, 3 - qos);
        await send(here, id, "sent");
        await Promise.all([first.next("publish"), neighbour.next("publish")]);
        first.leave();
        await until(() => !brokers[here].clients[id]);
        await send(here, id, "queued");
        await visit(there, id);
        const back = await resume(here, id);
        await back.subscribeAsync(id, { qos: 2 });
        await until(() => back.received.includes(`${id} queued`));
        assert.deepEqual(await heardBy(back), qos === 1 ? ["sent", "queued"] : ["queued"]);
        assert.equal(reports.includes(`${id} sent`), qos === 2);
      });
    }

    scenario("has all of a long backlog judged", async (id) => {
      await visit(here, id, `${id}/#`);
      const publish = promisify(brokers[here].publish.bind(brokers[here]));
      for (let i = 0; i < 1200; i++) await publish({ topic: `${id}/${i < 1199 ? "b" : "a"}`, payload: `${i}`, qos: 1 });
      await visit(there, id);
      const back = await resume(here, id);
      await back.subscribeAsync(`${id}/a`, { qos: 1 });
      assert.deepEqual(await heardBy(back), ["1199"]);
      assert.deepEqual(await heardBy(await resume(here, id)), []);
      assert.equal(reports.filter((text) => text.startsWith(`${id} `)).length, 1199);
    });

    scenario("has what is set aside kept until the program listens", async (id) => {
      const [listener] = brokers[here].listeners("undelivered");
      brokers[here].off("undelivered", listener);
      try {
        await visit(here, id, id);
        for (const text of ["one", "two"]) await send(here, id, text);
        await visit(there, id);
        await visit(here, id, `${id}/other`);
        assert.deepEqual(await heardBy(await resume(here, id)), []);
      } finally {
        brokers[here].on("undelivered", listener);
      }
      await until(() => reports.includes(`${id} two`));
      assert.deepEqual(
        reports.filter((text) => text.startsWith(`${id} `)),
        [`${id} one`, `${id} two`],
      );
      const kept = () => Readable.from(brokers[here].persistence.outgoingStream({ id: "$twinlog" })).toArray();
      await until(async () => (await kept()).length === 0);
    });

    scenario("has nothing more queued for it", async (id) => {
      await visit(here, id, id);
      await visit(there, id);
      await until(async () => (await brokers[here].persistence.subscriptionsByTopic(id)).length === 0);
    });

    scenario("gets nothing unasked that was queued before its broker heard of the move", async (id) => {
      await visit(here, id, id);
      await until(async () => (await site.brokersOf(id)).length === 0);
      await brokers[here].agent.whilePaused(async () => {
        await visit(there, id);
        await promisify(brokers[here].publish.bind(brokers[here]))({ topic: id, payload: "unwanted", qos: 1 });
      });
      assert.deepEqual(await heardBy(await resume(here, id)), []);
    });

    scenario("is sent no release from the session that it has left behind", async (id) => {
      const first = await RawDevice.connect(brokers[here].port, id);
      await first.subscribe(id);
      await send(here, id, "half");
      await first.ask({ cmd: "pubrec", messageId: (await first.next("publish")).messageId }, "pubrel");
      await visit(there, id);
      const back = await RawDevice.connect(brokers[here].port, id);
      await back.subscribe(id);
      await send(here, id, "last");
      assert.deepEqual([`${(await back.next("publish")).payload}`, back.unread], ["last", []]);
    });
  }

  test("keeps its backlog while messages come that match two of its filters", async () => {
    await visit("memory", "overlap", "overlap/old");
    await send("memory", "overlap/old", "kept");
    await visit("other", "overlap");
    const back = await resume("memory", "overlap");
    await back.subscribeAsync(["live/+", "live/#"], { qos: 2 });
    await send("memory", "live/news", "live");
    await back.subscribeAsync("overlap/old", { qos: 2 });
    assert.deepEqual(await heardBy(back), ["live", "kept"]);
  });

  test("keeps its session among the brokers of one Redis", async () => {
    const heard = await listen("bill", "twin");
    const first = await RawDevice.connect(brokers.redis.port, "sharer");
    await first.subscribe("sharer");
    await first.publish("bill", "once");
    const second = await RawDevice.connect(brokers.twin.port, "sharer");
    await second.publish("bill", "once", true);
    await second.release();
    second.leave();
    await until(async () => (await site.brokersOf("sharer")).length === 0);
    await send("twin", "sharer", "queued");
    const back = await resume("redis", "sharer");
    assert.deepEqual([back.hadSession, await heardBy(back), await heard()], [true, ["queued"], ["once"]]);
  });

  for (const name of ["memory", "redis", "redis-12"]) {
    test(`is heard on ${name}, though a broker that woke up has stored its number again`, async () => {
      const id = `woken-${name}`;
      const heard = await listen(id, name);
      const store = brokers[name].persistence;
      const put = store.incomingStorePacket;
      let repeatWrite = async () => {};
      store.incomingStorePacket = (/** @type {unknown[]} */ ...words) => (repeatWrite = () => put(...words))();
      const first = await RawDevice.connect(brokers[name].port, id);
      await first.publish(id, "old");
      store.incomingStorePacket = put;
      await first.release();
      const device = await RawDevice.connect(brokers[name].port, id);
      for (const text of ["old", "new"]) {
        await repeatWrite();
        await device.publish(id, text, text === "new");
        await device.release();
      }
      assert.deepEqual(await heard(), ["old", "old", "new"]);
    });
  }

  test("has a message delivered once that a hook was changing as it moved", async (t) => {
    const heard = await listen("hooked", "memory", "other");
    const { memory } = brokers;
    t.after(() => (memory.hook = undefined));
    const isInHook = new Promise((resolve) => {
      /** @type {(client: import("aedes").Client, packet: any) => Promise<void>} */
      memory.hook = async (client, packet) => {
        resolve((memory.hook = undefined));
        await once(client.conn, "close");
        await nextTurn();
        packet.payload = "changed";
      };
    });
    const first = await RawDevice.connect(memory.port, "hooked");
    first.send({ cmd: "publish", topic: "hooked", payload: "once", qos: 2, messageId: 1 });
    await isInHook;
    await (await RawDevice.connect(brokers.other.port, "hooked")).publish("hooked", "once", true);
    assert.deepEqual(await heard(), ["changed"]);
  });

  test("has a message delivered once that a hook let through long after it had moved", async (t) => {
    const heard = await listen("overdue", "memory", "other");
    const { memory } = brokers;
    t.after(() => (memory.hook = undefined));
    /** @type {((outcome?: unknown) => void) | undefined} */
    let letThrough;
    memory.hook = () => new Promise((resolve) => ([memory.hook, letThrough] = [undefined, resolve]));
    const first = await RawDevice.connect(memory.port, "overdue");
    first.send({ cmd: "publish", topic: "overdue", payload: "once", qos: 2, messageId: 1 });
    await until(() => letThrough);
    await (await RawDevice.connect(brokers.other.port, "overdue")).publish("overdue", "once", true);
    letThrough?.();
    assert.deepEqual(await heard(), ["once"]);
  });

  test("is refused while a stalled store has its message, which is then delivered once", async () => {
    const heard = await listen("stalled", "redis", "other");
    const first = await RawDevice.connect(brokers.redis.port, "stalled");
    const admin = new (require("ioredis"))(redisAddress);
    await admin.call("client", "pause", 600_000, "write");
    try {
      first.send({ cmd: "publish", topic: "stalled", payload: "once", qos: 2, messageId: 1 });
      await until(async () => /blocked_clients:[1-9]/.test(await admin.info("clients")));
      await assert.rejects(site.connect(brokers.other.port, "stalled", { clean: false }), { code: 3 });
    } finally {
      await admin.call("client", "unpause");
      admin.disconnect();
    }
    await (await RawDevice.connect(brokers.other.port, "stalled")).publish("stalled", "once", true);
    assert.deepEqual(await heard(), ["once"]);
  });

  for (const name of ["memory", "redis", "redis-12"]) {
    test(`is told of its session on ${name} for as long as that has an open number`, async () => {
      const id = `bare-${name}`;
      const heard = await listen(id, name);
      const first = await RawDevice.connect(brokers[name].port, id);
      await first.publish(id, "same");
      first.leave();
      await until(async () => (await site.brokersOf(id)).length === 0);
      // As after a broker that was killed.
      if (name !== "memory") await site.twinlog(`update mqtt_sessions client=${id} receipts=`);
      const second = await RawDevice.connect(brokers[name].port, id);
      await second.publish(id, "same", true);
      await second.release();
      const third = await RawDevice.connect(brokers[name].port, id);
      await third.publish(id, "same", true);
      assert.deepEqual([second.hadSession, third.hadSession, await heard()], [true, false, ["same", "same"]]);
    });

    test(`has a message delivered once on ${name} that it repeats without DUP after going on`, async () => {
      const id = `belated-${name}`;
      const heard = await listen(id, name);
      const first = await RawDevice.connect(brokers[name].port, id);
      for (const number of [1, 2]) await first.publish(id, `${number}`, false, number);
      const second = await RawDevice.connect(brokers[name].port, id);
      await goOn(second);
      await second.publish(id, "1");
      await goOn(second);
      await (await RawDevice.connect(brokers[name].port, id)).publish(id, "2", false, 2);
      assert.deepEqual(await heard(), ["1", "2"]);
    });

    test(`gets no message again on ${name} whose exchange overlapped another`, async () => {
      const id = `overlapping-${name}`;
      const first = await RawDevice.connect(brokers[name].port, id);
      await first.subscribe(id);
      for (const text of ["one", "two", "three"]) await send(name, id, text);
      const numbers = [];
      while (numbers.length < 3) numbers.push((await first.next("publish")).messageId);
      for (const messageId of numbers) await first.ask({ cmd: "pubrec", messageId }, "pubrel");
      const second = await RawDevice.connect(brokers[name].port, id);
      for (const messageId of numbers) assert.equal((await second.next("pubrel")).messageId, messageId);
      for (const messageId of numbers) second.send({ cmd: "pubcomp", messageId });
      await until(
        async () => (await Readable.from(brokers[name].persistence.outgoingStream({ id })).toArray()).length === 0,
      );
      assert.deepEqual([second.unread, await heardBy(await resume(name, id))], [[], []]);
    });
  }

  for (const isPublished of [false, true]) {
    test(`is heard once on Redis, though its broker died ${isPublished ? "after" : "before"} it had published`, async (t) => {
      const id = `halfway-${isPublished}`;
      const heard = await listen(id, "twin");
      const first = await RawDevice.connect(brokers.redis.port, id);
      await first.subscribe("orders");
      if (isPublished) {
        await first.publish(id, "once");
      } else {
        // This leaves Redis as a death would.
        const stuck = t.mock.method(brokers.redis.persistence, "outgoingEnqueueCombi", fail);
        first.send({ cmd: "publish", topic: id, payload: "once", qos: 2, messageId: 1 });
        await until(() => stuck.mock.callCount() > 0);
        stuck.mock.restore();
      }
      first.leave();
      await until(async () => (await site.brokersOf(id)).length === 0);
      await site.twinlog(`update mqtt_sessions client=${id} receipts=`);
      await (await RawDevice.connect(brokers.twin.port, id)).publish(id, "once", true);
      assert.deepEqual(await heard(), ["once"]);
    });
  }

  test("is heard once on Redis, though it left before the publication and no receipt was kept", async (t) => {
    const heard = await listen("unnoted", "twin");
    const first = await RawDevice.connect(brokers.redis.port, "unnoted");
    await first.subscribe("orders");
    const slow = t.mock.method(brokers.redis.persistence, "outgoingEnqueueCombi", () =>
      until(() => !brokers.redis.clients.unnoted),
    );
    first.send({ cmd: "publish", topic: "unnoted", payload: "once", qos: 2, messageId: 1 });
    await until(() => slow.mock.callCount() > 0);
    slow.mock.restore();
    first.leave();
    await until(async () => (await site.brokersOf("unnoted")).length === 0);
    await site.twinlog("update mqtt_sessions client=unnoted receipts=");
    await (await RawDevice.connect(brokers.twin.port, "unnoted")).publish("unnoted", "once", true);
    assert.deepEqual(await heard(), ["once"]);
  });

  for (const name of ["memory", "redis", "redis-12"]) {
    for (const [firstQos, last, lastQos] of /** @type {const} */ ([
      [0, "+", 1],
      [1, "+", 1],
      [1, "a", 0],
    ])) {
      const todo = name !== "memory" && firstQos === 0 && "a known bug";
      test(`gets each message once on ${name} that matches filters with QoS ${firstQos} and ${lastQos}`, async (t) => {
        const id = `twofold-${name}-${firstQos}-${lastQos}`;
        const sender = await RawDevice.connect(brokers[name].port, `to-${id}`);
        const texts = Array.from({ length: 20 }, (_, i) => `${i + 1}`);
        const sendAll = async () => {
          sender.send(
            ...texts.map((payload) => ({ cmd: "publish", topic: `${id}/a`, payload, qos: 1, messageId: +payload })),
          );
          for (let answers = 0; answers < texts.length; answers++) await sender.next("puback");
        };
        const device = await resume(name, id);
        await device.subscribeAsync({ [`${id}/#`]: { qos: firstQos }, [`${id}/${last}`]: { qos: lastQos } });
        await sendAll();
        await until(() => device.received.length >= texts.length);
        assert.deepEqual(await heardBy(device), texts);
        await sendAll();
        const back = await resume(name, id);
        await until(() => back.received.length >= texts.length);
        const heard = await heardBy(back);
        await t.test("and only the new ones when it returns", { todo }, () => assert.deepEqual(heard, texts));
      });
    }
  }

  test("is heard in order on Redis, though its broker died with only the first message stored", async (t) => {
    const heard = await listen("ordered", "twin");
    const first = await RawDevice.connect(brokers.redis.port, "ordered");
    await first.subscribe("orders");
    const stuck = t.mock.method(brokers.redis.persistence, "outgoingEnqueueCombi", fail);
    first.send({ cmd: "publish", topic: "ordered", payload: "1", qos: 2, messageId: 1 });
    await until(() => stuck.mock.callCount() > 0);
    stuck.mock.restore();
    first.leave();
    await until(async () => (await site.brokersOf("ordered")).length === 0);
    await site.twinlog("update mqtt_sessions client=ordered receipts=");
    const second = await RawDevice.connect(brokers.twin.port, "ordered");
    const repeat = { cmd: "publish", topic: "ordered", qos: 2, dup: true };
    second.send(...[1, 2].map((messageId) => ({ ...repeat, payload: `${messageId}`, messageId })));
    for (let answers = 0; answers < 2; answers++) await second.next("pubrec");
    assert.deepEqual(await heard(), ["1", "2"]);
  });

  test("is heard if it has forgotten its message and leaves at once", { todo: "a known bug" }, async () => {
    const heard = await listen("hasty", "other");
    await (await RawDevice.connect(brokers.memory.port, "hasty")).publish("hasty", "same");
    await (await RawDevice.connect(brokers.other.port, "hasty")).subscribe("prices");
    await (await RawDevice.connect(brokers.other.port, "hasty")).publish("hasty", "same", true);
    assert.deepEqual(await heard(), ["same"]);
  });

  test("has a message delivered once, though its broker was stopped", async () => {
    await startAedes("stopped");
    const heard = await listen("parting", "other");
    await (await RawDevice.connect(brokers.stopped.port, "parting")).publish("parting", "once");
    await promisify(brokers.stopped.close.bind(brokers.stopped))();
    await brokers.stopped.agent.stop();
    await (await RawDevice.connect(brokers.other.port, "parting")).publish("parting", "once", true);
    await site.twinlog("sessions forget stopped");
    assert.deepEqual(await heard(), []);
  });

  test("has a message delivered once, though it left while its agent was down", async () => {
    const heard = await listen("unaided", "memory", "other");
    const { memory } = brokers;
    const first = await RawDevice.connect(memory.port, "unaided");
    await first.publish("unaided", "once");
    await memory.agent.stop();
    first.leave();
    await until(() => !memory.clients.unaided);
    memory.agent = await site.startAgent("memory");
    await until(async () => /"unaided".*"receipts":"[^"]/.test(await site.twinlog("scan mqtt_sessions --json")));
    await (await RawDevice.connect(brokers.other.port, "unaided")).publish("unaided", "once", true);
    assert.deepEqual(await heard(), ["once"]);
  });

  test("is closed if another came and went while its agent was down", { todo: "a known bug" }, async () => {
    const { memory, other } = brokers;
    const first = await site.connectPatiently(memory.port, "passed-over");
    await memory.agent.stop();
    try {
      await (await site.connectPatiently(other.port, "passed-over")).endAsync();
    } finally {
      memory.agent = await site.startAgent("memory");
      await site.connectPatiently(memory.port, "after-passed-over");
    }
    await assert.rejects(first.subscribeAsync("last"));
  });

  test("resumes no session at another broker of the Redis that it has left", async () => {
    await visit("redis", "leaver", "leaver");
    await visit("other", "leaver");
    assert.deepEqual([await visit("twin", "leaver", "leaver"), await visit("redis", "leaver")], [false, true]);
  });

  test("has a message delivered once that it repeats without DUP where it sent it", async () => {
    const heard = await listen("unmarked", "memory");
    await (await RawDevice.connect(brokers.memory.port, "unmarked")).publish("unmarked", "once");
    await (await RawDevice.connect(brokers.memory.port, "unmarked")).publish("unmarked", "once");
    assert.deepEqual(await heard(), ["once"]);
  });

  for (const name of ["memory", "redis", "artemis"]) {
    test(`has messages delivered once on ${name} that it repeats slowly, one by one and without DUP`, async () => {
      const id = `one-by-one-${name}`;
      const heard = await listen(id, name);
      const first = await RawDevice.connect(brokers[name].port, id);
      for (const number of [1, 2, 3]) await first.publish(id, `${number}`, false, number);
      const second = await RawDevice.connect(brokers[name].port, id);
      await sleep(3100);
      await second.publish(id, "1");
      await sleep(3100);
      await second.release();
      await second.publish(id, "2", false, 2);
      await (await RawDevice.connect(brokers[name].port, id)).publish(id, "3", false, 3);
      assert.deepEqual(await heard(), ["1", "2", "3"]);
    });
  }

  test("has a message delivered once that it repeats without DUP elsewhere", { todo: "a known bug" }, async () => {
    const heard = await listen("unflagged", "memory", "other");
    await (await RawDevice.connect(brokers.memory.port, "unflagged")).publish("unflagged", "once");
    await (await RawDevice.connect(brokers.other.port, "unflagged")).publish("unflagged", "once");
    assert.deepEqual(await heard(), ["once"]);
  });

  test("is heard once, though its broker was stopped with the message half published", async (t) => {
    await startAedes("halted");
    const { halted } = brokers;
    const heard = await listen("halved", "other");
    let emitted = 0;
    halted.on("publish", (/** @type {any} */ { topic }) => topic === "halved" && emitted++);
    const first = await RawDevice.connect(halted.port, "halved");
    // It ends with the close, or long after a stop that does not wait for it would have.
    const slow = t.mock.method(halted.persistence, "outgoingEnqueueCombi", () =>
      Promise.race([once(halted, "closed"), sleep(3000)]),
    );
    first.send({ cmd: "publish", topic: "halved", payload: "once", qos: 2, messageId: 1 });
    await until(() => slow.mock.callCount() > 0);
    await promisify(halted.close.bind(halted))();
    await halted.agent.stop();
    await (await RawDevice.connect(brokers.other.port, "halved")).publish("halved", "once", true);
    await site.twinlog("sessions forget halted");
    assert.deepEqual([emitted, await heard()], [1, []]);
  });

  test("is heard elsewhere, though its store failed halfway through the message", async (t) => {
    const heard = await listen("failed", "other");
    const { memory } = brokers;
    const first = await RawDevice.connect(memory.port, "failed");
    const failing = t.mock.method(memory.persistence, "outgoingEnqueueCombi", fail);
    first.send({ cmd: "publish", topic: "failed", payload: "once", qos: 2, messageId: 1 });
    await until(() => failing.mock.callCount() > 0);
    failing.mock.restore();
    await (await RawDevice.connect(brokers.other.port, "failed")).publish("failed", "once", true);
    assert.deepEqual(await heard(), ["once"]);
  });

  test("moves though a subscriber never takes its message", async () => {
    const heard = await listen("clogged", "other");
    const { memory } = brokers;
    const first = await RawDevice.connect(memory.port, "clogged");
    let isOffered = false;
    await promisify(memory.subscribe.bind(memory))("clogged", () => (isOffered = true));
    first.send({ cmd: "publish", topic: "clogged", payload: "once", qos: 2, messageId: 1 });
    await until(() => isOffered);
    await (await RawDevice.connect(brokers.other.port, "clogged")).publish("clogged", "once", true);
    assert.deepEqual(await heard(), []);
  });

  test("is heard though a restore has undone the clean start that ended its numbers", async (t) => {
    const { port } = brokers.memory;
    const ids = ["undone", "undone-and-lost"];
    for (const id of ids) {
      const first = await RawDevice.connect(port, id);
      await first.publish(id, "same");
      first.leave();
    }
    await until(async () => (await site.brokersOf("undone")).length === 0);
    await site.twinlog("backup --to backup");
    for (const id of ids) await (await site.connectPatiently(brokers.other.port, id)).endAsync();
    await until(async () => (await site.brokersOf("undone")).length === 0);
    await site.restore("backup");
    /** @type {(id: string, dup: boolean) => Promise<void>} */
    const assertHeard = async (id, dup) => {
      const heard = await listen(id, "memory");
      await (await RawDevice.connect(port, id)).publish(id, "same", dup);
      assert.deepEqual(await heard(), ["same"]);
    };
    await assertHeard(ids[0], false);
    await t.test("also if its first try is lost", { todo: "a known bug" }, () => assertHeard(ids[1], true));
  });
});
