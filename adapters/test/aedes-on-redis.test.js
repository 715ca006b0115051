import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { connect, createServer } from "node:net";
import { after, before, describe, test } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import { promisify } from "node:util";
import { Aedes } from "aedes";
import mqttPacket from "mqtt-packet";
import { hasLeft } from "../aedes/src/held-packets.js";
import { useTwinlog } from "../aedes/src/index.js";
import { freePort, Site, until } from "./harness.js";

/** @type {any} */
const inRedis = createRequire(import.meta.url)("aedes-persistence-redis");

describe("With two Aedes on one Redis", { timeout: 600_000 }, () => {
  const site = new Site();
  /** @type {(() => unknown)[]} */
  const stops = [];
  /** @type {any} */
  let east;
  /** @type {any} */
  let west;
  /** What either has published, as "TOPIC TEXT". @type {string[]} */
  const published = [];
  /** @type {Map<string, import("aedes").Client>} */
  const arrivals = new Map();
  let redisPort = 0;

  /** @type {(name: string, redisPort: number, mq?: unknown) => Promise<any>} */
  async function startBroker(name, redisPort, mq) {
    const agent = await site.startAgent(name);
    const persistence = inRedis({ host: "127.0.0.1", port: redisPort });
    const broker = await Aedes.createBroker({
      persistence,
      mq,
      preConnect: (client, { clientId }, done) => done(null, !!arrivals.set(clientId, client)),
      authorizePublish: (_client, _packet, done) => queueMicrotask(() => done(null)),
    });
    broker.on("publish", ({ topic, payload }) => published.push(`${topic} ${payload}`));
    await useTwinlog(broker, { socket: site.socketOf(name), timeoutMs: 300_000 }).ready;
    const port = await freePort();
    const server = createServer((socket) => broker.handle(socket)).listen(port, "127.0.0.1");
    stops.push(
      () => server.close(),
      promisify(broker.close.bind(broker)),
      () => persistence.destroy(),
    );
    return Object.assign(broker, { port, agent });
  }

  /** Sends east a CONNECT and a retained message, and shuts its sending side. @param {string} name the ID and the topic */
  async function sendAndLeave(name) {
    /** @type {any[]} */
    const packets = [
      { cmd: "connect", clientId: name, username: "ada", password: Buffer.from("key") },
      { cmd: "publish", topic: name, payload: "old", retain: true },
    ];
    const socket = connect(east.port, "127.0.0.1").end(Buffer.concat(packets.map((each) => mqttPacket.generate(each))));
    await until(() => [arrivals.get(name)].some((client) => client && hasLeft(client)));
    return socket;
  }

  before(async () => {
    const port = (redisPort = await freePort());
    await site
      .start(["redis-server", "--bind", "127.0.0.1", "--port", `${port}`, "--save", ""])
      .printed("Ready to accept");
    await site.up(1);
    east = await startBroker("east", port);
    west = await startBroker("west", port, east.mq);
    await Promise.all(["ada", "bob"].map((user) => site.twinlog(`users add ${user} --client-ids *`, "key")));
    for (const { port } of [east, west]) await (await site.connectPatiently(port, "first")).endAsync();
  });

  after(async () => {
    for (const stop of stops) await stop();
    await site.close();
  });

  test("a message of QoS 2 arrives once, though its session has gone to another user", async () => {
    for (const username of ["ada", "bob", "bob", "ada"]) {
      const meter = await site.connectPatiently(east.port, "meter", { username, clean: false });
      // It must not release the message.
      meter.stream.unpipe();
      meter.stream.write(
        mqttPacket.generate({
          cmd: "publish",
          topic: "bill",
          payload: "1",
          qos: 2,
          messageId: 7,
          dup: true,
          retain: false,
        }),
      );
      await until(() => meter.stream.read());
      meter.end(true);
    }
    assert.deepEqual(
      published.filter((line) => line.startsWith("bill")),
      ["bill 1"],
    );
  });

  test("a departed client's retained message replaces no later value, and it is told of no refusal", async () => {
    const topics = ["replaced", "cleared", "untouched"];
    /** @type {(topic: string, text: string) => Promise<void>} */
    const retain = (topic, text) =>
      promisify(west.publish.bind(west))({ topic, payload: Buffer.from(text), retain: true });
    for (const topic of topics) await retain(topic, "earlier");
    const sockets = await east.agent.whilePaused(async () => {
      const left = await Promise.all(topics.map(sendAndLeave));
      const leftAt = Date.now();
      await until(() => Date.now() > leftAt);
      await Promise.all([retain("replaced", "new"), retain("cleared", "")]);
      return left;
    });
    await until(() => topics.every((topic) => published.includes(`${topic} old`)));
    const stored = await west.persistence.createRetainedStreamCombi(topics).toArray();
    assert.deepEqual(
      stored.map((/** @type {any} */ { topic, payload }) => `${topic} ${payload}`),
      ["replaced new", "untouched old"],
    );
    for (const socket of sockets) assert.deepEqual(await socket.toArray(), []);
  });

  test("a held retained message is as old as its own arrival", async () => {
    /** @type {(topic: string, payload: string) => Buffer} */
    const retained = (topic, payload) =>
      mqttPacket.generate({ cmd: "publish", topic, payload, retain: true, qos: 0, dup: false });
    /** @param {string} clientId */
    async function arrive(clientId) {
      const socket = connect(east.port, "127.0.0.1");
      socket.write(mqttPacket.generate({ cmd: "connect", clientId, username: "ada", password: Buffer.from("key") }));
      await until(() => arrivals.has(clientId));
      return socket;
    }
    const stayer = await east.agent.whilePaused(async () => {
      const [staying, leaving] = [await arrive("stayer"), await arrive("leaver")];
      staying.write(retained("level", "old"));
      await until(() => arrivals.get("stayer")?.conn.readableLength);
      await promisify(west.publish.bind(west))({ topic: "mode", payload: Buffer.from("old"), retain: true });
      const setAt = Date.now();
      await until(() => Date.now() > setAt);
      leaving.end(retained("mode", "new"));
      await until(() => [arrivals.get("leaver")].some((client) => client && hasLeft(client)));
      return { socket: staying, sentBy: setAt };
    });
    await until(() => published.includes("mode new") && published.includes("level old"));
    stayer.socket.destroy();
    const [level, mode] = await west.persistence.createRetainedStreamCombi(["level", "mode"]).toArray();
    assert.deepEqual([level.twinlogAt <= stayer.sentBy, `${mode.payload}`], [true, "new"]);
  });

  test("no client publishes to the topics by which the brokers talk", async () => {
    const device = await site.connectPatiently(east.port, "talker");
    for (const topic of ["$SYS/sub/rm", "$SYS/twinlog/cleared", "$SYS/any/new/clients", "$SYS/any/heartbeat"])
      await assert.rejects(promisify(east.authorizePublish)(east.clients.talker, { topic }), /may not publish/);
    await device.endAsync();
  });

  test("a will behind an asynchronous hook does not wait for the agent", async () => {
    const pump = await site.connectPatiently(east.port, "pump", {
      will: { topic: "alarm", payload: Buffer.from("gone") },
    });
    await east.agent.whilePaused(async () => {
      pump.stream.destroy();
      await until(() => !east.clients.pump);
      await promisify(east.publish.bind(east))({ topic: "later", payload: Buffer.alloc(0) });
      assert.ok(published.includes("alarm gone"));
    });
  });

  test("a dead broker's will is published once, though two brokers wait to have it judged", async () => {
    await site.connectPatiently(west.port, "gate", {
      will: { topic: "siren", payload: Buffer.from("gone") },
    });
    const stored = await west.persistence.getWill({ id: "gate" });
    /** @param {any} broker */
    const sweepOn = async (broker, will = { ...stored }) => {
      await promisify(broker.authorizePublish)(null, will);
      await promisify(broker.publish.bind(broker))(will);
    };
    const [late] = await east.agent.whilePaused(async () => [sweepOn(east), await sweepOn(west)]);
    await late;
    assert.deepEqual(
      published.filter((line) => line.startsWith("siren")),
      ["siren gone"],
    );
  });

  test("a store that fails while it handles a will ends no process", async (t) => {
    const persistence = inRedis({ host: "127.0.0.1", port: redisPort });
    const broker = await Aedes.createBroker({ persistence });
    t.after(() => broker.close());
    useTwinlog(broker, { socket: site.socketOf("nobody"), warn: () => {} });
    await persistence.destroy();
    const will = { topic: "siren", payload: "gone" };
    await until(() => persistence.putWill({ id: "gate" }, will).then(() => false, Boolean));
    // As Aedes does in a CONNECT.
    await persistence.delWill({ id: "gate" }).finally(() => {});
    // The runner fails this test if a rejection is left unhandled.
    await nextTurn();
  });

  test("a connection whose session has ended closes without its agent, and so acknowledges nothing for the next", async () => {
    await site.connectPatiently(east.port, "valve", { clean: false });
    const old = east.clients.valve;
    await east.agent.whilePaused(async () => {
      await site.connectPatiently(west.port, "valve");
      assert.ok(old.closed);
    });
  });
});
