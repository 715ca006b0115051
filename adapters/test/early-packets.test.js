import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { after, afterEach, before, describe, test } from "node:test";
import { Aedes } from "aedes";
import mqttPacket from "mqtt-packet";
import { hasLeft } from "../aedes/src/held-packets.js";
import { useTwinlog } from "../aedes/src/index.js";
import { STAMP } from "../aedes/src/stored-topics.js";
import { freePort, Site, until } from "./harness.js";

/** @param {string} payload */
const message = (payload) =>
  mqttPacket.generate({ cmd: "publish", topic: "log", payload, qos: 0, dup: false, retain: false });

describe("Before Aedes has answered a CONNECT", { timeout: 600_000 }, () => {
  const site = new Site();
  /** @type {(() => unknown)[]} */
  const stops = [];
  /** @type {import("./harness.js").Program} */
  let agent;

  async function startBroker({
    name = "east",
    timeoutMs = 300_000,
    preConnect = async () => {},
    willPrefix = "",
  } = {}) {
    /** @type {import("aedes").Client[]} */
    const arrivals = [];
    const broker = await Aedes.createBroker({
      preConnect(client, { will }, done) {
        if (will) will.topic = willPrefix + will.topic;
        arrivals.push(client);
        preConnect().then(() => done(null, true));
      },
    });
    await useTwinlog(broker, { socket: site.socketOf(name), timeoutMs }).ready;
    /** @type {string[]} */
    const published = [];
    broker.on("publish", ({ topic, payload }) => topic === "log" && published.push(`${payload}`));
    const port = await freePort();
    const server = createServer((socket) => broker.handle(socket)).listen(port, "127.0.0.1");
    stops.push(() => [broker, server].forEach((each) => each.close()));

    /** Sends a CONNECT, and waits until Aedes has it. @param {string} clientId */
    async function arrive(clientId, username = "ada") {
      const earlier = arrivals.length;
      const socket = connect(port, "127.0.0.1").on("error", () => {});
      stops.push(() => socket.destroy());
      socket.write(mqttPacket.generate({ cmd: "connect", clientId, username, password: Buffer.from("key") }));
      await until(() => arrivals.length > earlier);
      return { socket, client: arrivals[earlier] };
    }
    return { port, published, arrive, store: /** @type {any} */ (broker).persistence };
  }

  /** @param {string} id */
  const untilFree = (id) => until(async () => (await site.brokersOf(id)).length === 0);

  before(async () => {
    await site.up(1);
    [agent] = await Promise.all(["east", "west"].map((name) => site.startAgent(name)));
    await site.twinlog("users import - --format artemis", "ada=key\nbob=key\n");
  });

  afterEach(() => stops.splice(0).forEach((stop) => stop()));

  after(() => site.close());

  test("a message that comes in a read of its own waits for the admission", async () => {
    let mayGoOn = false;
    const east = await startBroker({ preConnect: () => until(() => mayGoOn) });
    const { socket, client } = await east.arrive("camera");
    const conn = /** @type {import("node:net").Socket} */ (client.conn);
    const { bytesRead } = conn;
    socket.write(message("early"));
    await until(() => conn.bytesRead > bytesRead);
    mayGoOn = true;
    await until(() => east.published.length > 0 || client.closed);
    assert.deepEqual([east.published, client.closed], [["early"], false]);
  });

  test("the messages of a client that was refused are not published when the agent wakes", async () => {
    let mayGoOn = false;
    const east = await startBroker({ timeoutMs: 2000, preConnect: () => until(() => mayGoOn) });
    await agent.whilePaused(async () => {
      const { socket, client } = await east.arrive("valve");
      socket.write(message("old"));
      await until(() => client.conn.readableLength > 0 || client.closed);
      mayGoOn = true;
      const [connack] = await once(socket, "data");
      assert.equal(connack[3], 3);
    });
    // An ID's admissions take turns.
    await site.connectPatiently(east.port, "valve");
    assert.deepEqual(east.published, []);
  });

  test("a client that has left a long backlog is heard, and displaces nobody", async () => {
    const [east, west] = [await startBroker(), await startBroker({ name: "west" })];
    await site.connectPatiently(west.port, "pump");
    const texts = Array.from({ length: 100 }, (_, i) => `${i}`.padEnd(10_000));
    await agent.whilePaused(async () => {
      const { socket, client } = await east.arrive("pump");
      socket.end(Buffer.concat(texts.map(message)));
      await until(() => hasLeft(client));
    });
    await until(() => east.published.length >= texts.length);
    assert.deepEqual(east.published, texts);
    assert.deepEqual(await site.brokersOf("pump"), ["west"]);
  });

  test("a client that leaves is not heard under the ID of another user's connection or session", async () => {
    const [east, west] = [await startBroker(), await startBroker({ name: "west" })];
    await site.connectPatiently(west.port, "connected");
    await (await site.connectPatiently(west.port, "stored", { clean: false })).endAsync();
    await untilFree("stored");
    const ids = ["connected", "stored", "free"];
    await agent.whilePaused(async () => {
      for (const id of ids) {
        const { socket, client } = await east.arrive(id, "bob");
        socket.end(message(id));
        await until(() => hasLeft(client));
      }
    });
    for (const id of ids) await site.connectPatiently(east.port, id);
    assert.deepEqual(east.published, ["free"]);
  });

  test("a will is judged as the program's own hook has left it", async () => {
    await site.twinlog("users add cat", "key");
    await site.twinlog("put mqtt_policies subject=user:cat publish=site/#");
    const { port } = await startBroker({ willPrefix: "site/" });
    await assert.doesNotReject(
      site.connectPatiently(port, "lamp", { username: "cat", will: { topic: "gone", payload: "" } }),
    );
  });

  test("a refusal between a session's stamp and its record leaves the ID free", async () => {
    const { port, store } = await startBroker();
    const add = store.addSubscriptions.bind(store);
    store.addSubscriptions = async (/** @type {unknown} */ owner, /** @type {{ topic: string }[]} */ added) => {
      await add(owner, added);
      if (!added[0].topic.startsWith(STAMP)) return;
      store.addSubscriptions = add;
      throw new Error("the store's answer was lost");
    };
    while (store.addSubscriptions !== add)
      await assert.rejects(site.connect(port, "gate", { clean: false }), { code: 3 });
    await untilFree("gate");
    assert.equal((await site.connectPatiently(port, "gate", { username: "bob", clean: false })).hadSession, false);
  });
});
