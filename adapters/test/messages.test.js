import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { connect } from "node:net";
import { after, before, describe, test } from "node:test";
import { promisify } from "node:util";
import { Aedes } from "aedes";
import mqttPacket from "mqtt-packet";
import { hasLeft } from "../aedes/src/held-packets.js";
import { useTwinlog } from "../aedes/src/index.js";
import { serve, Site, until } from "./harness.js";

/** @type {any} */
const inRedis = createRequire(import.meta.url)("aedes-persistence-redis");

describe("With the adapter, Aedes", { timeout: 600_000 }, () => {
  const site = new Site();
  /** @type {import("./harness.js").Program} */
  let agent;

  /** @type {(t: import("node:test").TestContext, options?: import("aedes").AedesOptions) => Promise<any>} */
  async function startBroker(t, options = {}) {
    const broker = await Aedes.createBroker(options);
    t.after(() => promisify(broker.close.bind(broker))().then(() => options.persistence?.destroy()));
    await useTwinlog(broker, { socket: site.socketOf("east"), timeoutMs: 300_000 }).ready;
    return Object.assign(broker, { port: await serve(broker), send: promisify(broker.publish.bind(broker)) });
  }

  /** @type {(broker: any, ...filters: string[]) => Promise<(prefix: string) => Promise<string[]>>} */
  async function monitor(broker, ...filters) {
    const client = await site.connectPatiently(broker.port, "monitor");
    await client.subscribeAsync([...filters, "end"], { qos: 1 });
    return async (prefix) => {
      await broker.send({ topic: "end", payload: "", qos: 1 });
      await until(() => client.received.includes("end "));
      return client.received.filter((line) => line.startsWith(prefix));
    };
  }

  before(async () => {
    await site.up(1);
    agent = await site.startAgent("east");
    await site.twinlog("users add ada", "key");
  });

  after(() => site.close());

  test("gives a subscriber of its own topics the message that clears a retained one", async (t) => {
    const broker = await startBroker(t);
    const heard = await monitor(broker, "#", "$SYS/#");
    for (const payload of ["hot", ""]) await broker.send({ topic: "alarm", payload, qos: 1, retain: true });
    assert.deepEqual(await heard("alarm"), ["alarm hot", "alarm "]);
  });

  test("delivers a message once, though later ones pass it while it is being queued", async (t) => {
    const broker = await startBroker(t, { persistence: inRedis(await site.startRedis()) });
    const sleeper = await site.connectPatiently(broker.port, "sleeper", { clean: false });
    await sleeper.subscribeAsync("news/slow", { qos: 1 });
    await sleeper.endAsync();
    const heard = await monitor(broker, "news/+", "news/#");
    await Promise.all(["slow", "quick"].map((name) => broker.send({ topic: `news/${name}`, payload: "", qos: 1 })));
    assert.deepEqual((await heard("news")).sort(), ["news/quick ", "news/slow "]);
  });

  for (const [kind, topicOf, isRetained] of /** @type {[string, (n: number) => string, (n: number) => boolean][]} */ ([
    ["on one topic", () => "news/slow", () => false],
    ["though only some are retained", () => "news/slow", (n) => n % 2 === 0],
    ["though only some are queued for others", (n) => (n % 2 === 0 ? "news/slow" : "news/quick"), () => false],
  ])) {
    test(`delivers a client's messages in their order, ${kind}`, async (t) => {
      const broker = await startBroker(t, { persistence: inRedis(await site.startRedis()) });
      const sleeper = await site.connectPatiently(broker.port, "sleeper", { clean: false });
      await sleeper.subscribeAsync("news/slow", { qos: 1 });
      await sleeper.endAsync();
      const reader = await site.connectPatiently(broker.port, "reader");
      await reader.subscribeAsync("news/#");
      const sender = await site.connectPatiently(broker.port, "sender");
      const numbers = Array.from({ length: 100 }, (_, n) => n);
      for (const n of numbers) sender.publish(topicOf(n), `${n}`, { qos: 1, retain: isRetained(n) });
      await until(() => reader.received.length === numbers.length);
      assert.deepEqual(
        reader.received,
        numbers.map((n) => `${topicOf(n)} ${n}`),
      );
    });
  }

  for (const kind of ["memory", "Redis"]) {
    for (const qos of /** @type {const} */ ([1, 2])) {
      test(`queues a client's messages of QoS ${qos} in their order in ${kind}, though only some are retained`, async (t) => {
        const broker = await startBroker(t, kind === "Redis" ? { persistence: inRedis(await site.startRedis()) } : {});
        const id = `away-${kind}-${qos}`;
        const sleeper = await site.connectPatiently(broker.port, id, { clean: false });
        await sleeper.subscribeAsync("mode", { qos });
        await sleeper.endAsync();
        const sender = await site.connectPatiently(broker.port, "sender");
        const lines = Array.from({ length: 100 }, (_, n) => `${n}`);
        await Promise.all(lines.map((text, n) => sender.publishAsync("mode", text, { qos, retain: n % 3 === 0 })));
        const queued = () => broker.persistence.outgoingStream({ id }).toArray();
        await until(async () => (await queued()).length === lines.length);
        assert.deepEqual(
          (await queued()).map((/** @type {any} */ { payload }) => `${payload}`),
          lines,
        );
      });
    }
  }

  test("holds no message back behind one that its store has failed on", async (t) => {
    const broker = await startBroker(t);
    const heard = await monitor(broker, "news/#");
    broker.on("error", () => {});
    const sender = { id: "sender" };
    for (const method of ["outgoingEnqueueCombi", "subscriptionsByTopic"]) {
      t.mock.method(broker.persistence, method, () => Promise.reject(new Error("the store has failed")), { times: 1 });
      broker.publish({ topic: "news/lost", payload: "", qos: 1 }, sender, () => {});
      await broker.send({ topic: "news/next", payload: method, qos: 0 }, sender);
    }
    assert.deepEqual(await heard("news"), ["news/next outgoingEnqueueCombi", "news/next subscriptionsByTopic"]);
  });

  test("delivers a message once, though another is published between two filters that it matches", async (t) => {
    const broker = await startBroker(t, {
      authorizeForward(_, packet) {
        if (packet.topic === "news/outer") void broker.send({ topic: "news/inner", payload: "" });
        return packet;
      },
    });
    const heard = await monitor(broker, "news/+", "news/#");
    await broker.send({ topic: "news/outer", payload: "" });
    assert.deepEqual((await heard("news")).sort(), ["news/inner ", "news/outer "]);
  });

  test("dates a held retained message by its arrival, though a hook replaces its payload", async (t) => {
    /** @type {import("aedes").Client | undefined} */
    let device;
    const broker = await startBroker(t, {
      preConnect: (client, _, done) => done(null, !!(device = client)),
      authorizePublish: (_, packet, done) => done(void (packet.payload = `${packet.payload}!`)),
    });
    const stored = async () => `${(await broker.persistence.createRetainedStream("mode").toArray())[0].payload}`;
    const published = new Promise((resolve) =>
      broker.on("publish", (/** @type {any} */ { payload }) => `${payload}` === "new!" && resolve(true)),
    );
    const nextMillisecond = (now = Date.now()) => until(() => Date.now() > now);
    await agent.whilePaused(async () => {
      const socket = connect(broker.port, "127.0.0.1");
      socket.write(
        mqttPacket.generate({ cmd: "connect", clientId: "pump", username: "ada", password: Buffer.from("key") }),
      );
      await until(() => device);
      await nextMillisecond();
      await broker.send({ topic: "mode", payload: "old", retain: true });
      await nextMillisecond();
      socket.end(
        mqttPacket.generate({ cmd: "publish", topic: "mode", payload: "new", retain: true, qos: 0, dup: false }),
      );
      await until(() => device && hasLeft(device));
    });
    await published;
    assert.equal(await stored(), "new!");
  });
});
