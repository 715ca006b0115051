import assert from "node:assert/strict";
import { once } from "node:events";
import { createConnection } from "node:net";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import mqttPacket from "mqtt-packet";
import { freePort, home, Site, until } from "./harness.js";

/**
 * @import { Program } from "./harness.js"
 * @typedef {object} Broker
 * @property {number} port
 * @property {Program} program
 * @property {Program} leaseHolder the process that talks to the cluster
 */

const KINDS = ["aedes", "artemis"];

describe("Every kind of broker follows the same rules", { timeout: 900_000 }, () => {
  const site = new Site();
  const connect = site.connectPatiently;
  /** @type {Record<string, Broker>} */
  const brokers = {};

  /** @param {string} name */
  async function startAedes(name) {
    const port = await freePort();
    const leaseHolder = await site.startAgent(name);
    const main = join(import.meta.dirname, "../aedes/src/main.js");
    const program = await site.start([main, "--socket", site.socketOf(name), "--port", `${port}`]).printed("listening");
    brokers[name] = { port, program, leaseHolder };
  }

  async function startArtemis() {
    const port = await freePort();
    const program = await site
      .start([join(home, "examples/artemis/run"), "artemis", `${port}`])
      .printed("Artemis is listening");
    brokers.artemis = { port, program, leaseHolder: await program.printed("Twinlog admits") };
  }

  before(async () => {
    await site.up(1);
    await Promise.all([startAedes("aedes"), startAedes("other"), startArtemis()]);
    await Promise.all(
      ["ada", "bob", "heir --client-ids heirloom-*"].map((user) =>
        site.twinlog(`users add ${user} --roles devices`, "key"),
      ),
    );
  });

  after(() => site.close());

  /** @param {string} clientId */
  const untilFree = (clientId) => until(async () => (await site.brokersOf(clientId)).length === 0);

  /** Leaves a session of ada's, with one message in it. @type {(port: number, clientId: string) => Promise<void>} */
  async function store(port, clientId) {
    const device = await connect(port, clientId, { clean: false });
    await device.subscribeAsync(clientId, { qos: 1 });
    await device.endAsync();
    await untilFree(clientId);
    const sender = await connect(port, `sender-${clientId}`);
    await sender.publishAsync(clientId, "kept", { qos: 2 });
    await sender.endAsync();
  }

  /** @type {(port: number, clientId: string, username?: string) => Promise<void>} */
  async function assertKept(port, clientId, username = "ada") {
    const device = await connect(port, clientId, { clean: false, username });
    assert.ok(device.hadSession, "the session is gone");
    await until(() => device.received.includes(`${clientId} kept`));
    await device.endAsync();
  }

  /**
   * Sends a clean start and more, and closes the socket with no wait for an answer.
   * @param {number} port
   * @param {string} clientId
   * @param {import("mqtt-packet").Packet[]} packets
   */
  async function sendAndLeave(port, clientId, packets = [], username = "ada") {
    const socket = createConnection(port, "127.0.0.1").on("error", () => {});
    const all = [
      /** @type {const} */ ({ cmd: "connect", clientId, username, password: Buffer.from("key") }),
      ...packets,
    ];
    await once(socket.end(Buffer.concat(all.map((packet) => mqttPacket.generate(packet)))), "finish");
    socket.destroy();
  }

  /** @type {(topic: string, payload: string) => import("mqtt-packet").Packet} */
  const message = (topic, payload) => ({ cmd: "publish", topic, payload, qos: 0, dup: false, retain: false });

  /** A broker has dealt with its earlier clients once two more have come and gone. @param {number} port */
  async function settle(port) {
    for (const clientId of ["probe-1", "probe-2"]) {
      await (await connect(port, clientId)).endAsync();
      await untilFree(clientId);
    }
  }

  /** @param {import("mqtt").MqttClient} device */
  const isServed = (device) =>
    device.connected &&
    Promise.race([
      device.publishAsync("ping", "", { qos: 1 }).then(() => true),
      new Promise((resolve) => device.once("close", () => resolve(false))),
    ]);

  /** @type {(name: string, scenario: (broker: Broker, kind: string) => Promise<void>) => void} */
  const onEach = (name, scenario) =>
    KINDS.forEach((kind) => test(`${kind}: ${name}`, () => scenario(brokers[kind], kind)));

  onEach("a clean start that closed during the broker's pause displaces and ends nothing", async (broker, kind) => {
    const id = `woken-${kind}`;
    const device = await broker.program.whilePaused(async () => {
      await Promise.all([sendAndLeave(broker.port, id), sendAndLeave(broker.port, `live-${id}`)]);
      await store(brokers.other.port, id);
      return connect(brokers.other.port, `live-${id}`);
    });
    await settle(broker.port);
    assert.ok(await isServed(device));
    await assertKept(brokers.other.port, id);
  });

  onEach("a stored session is its user's, until that ends it", async ({ port }, kind) => {
    const id = `owned-${kind}`;
    await store(port, id);
    for (const where of [port, brokers.other.port]) {
      for (const clean of [false, true])
        await assert.rejects(connect(where, id, { username: "bob", clean }), { code: 2 });
    }
    await sendAndLeave(port, id, [message("any", "")], "bob");
    await settle(port);
    await assertKept(port, id);
    await (await connect(brokers.other.port, id)).endAsync();
    await untilFree(id);
    assert.equal((await connect(port, id, { username: "bob", clean: false })).hadSession, false);
  });

  onEach(
    "a session stays its user's where the table has forgotten that, and goes to an entitled one",
    async ({ port }, kind) => {
      const id = `heirloom-${kind}`;
      await store(port, id);
      await site.twinlog(`put mqtt_sessions client=${id} current=${kind}`);
      await assert.rejects(connect(port, id, { username: "bob" }), { code: 2 });
      await assertKept(port, id, "heir");
    },
  );

  onEach("another user displaces no device whose row is missing", async ({ port, leaseHolder }, kind) => {
    const ids = Array.from({ length: 20 }, (_, number) => `unlisted-${kind}-${number}`);
    const devices = await Promise.all(ids.map((id) => connect(port, id)));
    const { strangers } = await leaseHolder.whilePaused(async () => {
      await untilFree(`unlisted-${kind}`);
      const tries = Promise.allSettled(ids.map((id) => site.connect(port, id, { username: "bob" })));
      await untilFree(`unlisted-${kind}`);
      return { strangers: tries };
    });
    assert.ok((await strangers).every(({ status }) => status === "rejected"));
    for (const device of devices) assert.ok(await isServed(device));
  });

  onEach("a device that sends and leaves before its CONNACK is heard", async ({ port, leaseHolder }, kind) => {
    const office = await connect(port, `office-${kind}`);
    await office.subscribeAsync("readings");
    await leaseHolder.whilePaused(async () => {
      await sendAndLeave(port, `sensor-${kind}`, [message("readings", "forged"), { cmd: "disconnect" }], "nobody");
      await sendAndLeave(port, `sensor-${kind}`, [message("readings", "21"), { cmd: "disconnect" }]);
      await untilFree(`sensor-${kind}`);
    });
    await until(() => office.received.length > 0);
    assert.deepEqual(office.received, ["readings 21"]);
  });

  onEach("the will of a revoked password is dropped", async ({ port }, kind) => {
    await site.twinlog(`users add ${kind} --roles devices`, "key");
    const office = await connect(port, `notary-${kind}`);
    await office.subscribeAsync("wills");
    const stolen = await connect(port, `stolen-${kind}`, {
      username: kind,
      will: { topic: "wills", payload: "stolen" },
    });
    await connect(port, `kicked-${kind}`, { will: { topic: "wills", payload: "kicked" } });
    await site.twinlog(`users password ${kind}`, "another");
    await until(() => !stolen.connected);
    await site.twinlog(`devices kick kicked-${kind}`);
    await until(() => office.received.includes("wills kicked"));
    assert.deepEqual(office.received, ["wills kicked"]);
  });

  test("aedes: a clean start that is refused for its will displaces and ends nothing", async () => {
    await site.twinlog("permissions deny forbidden --publish --all");
    await store(brokers.other.port, "testator");
    const device = await connect(brokers.other.port, "live-testator");
    for (const id of ["testator", "live-testator"]) {
      await assert.rejects(connect(brokers.aedes.port, id, { will: { topic: "forbidden", payload: "" } }), { code: 5 });
    }
    await settle(brokers.aedes.port);
    assert.ok(await isServed(device));
    await assertKept(brokers.other.port, "testator");
  });

  /** @type {(name: string, delay: number, stays: boolean) => Promise<void>} */
  async function assertNoWillAfterAMove(name, delay, stays) {
    const office = await connect(brokers.artemis.port, "coroner");
    await office.subscribeAsync("dead");
    /** @type {(id: string, seconds: number) => ReturnType<typeof connect>} */
    const withWill = (id, seconds) =>
      connect(brokers.artemis.port, id, {
        protocolVersion: 5,
        clean: false,
        properties: { sessionExpiryInterval: 3600 },
        will: { topic: "dead", payload: id, properties: { willDelayInterval: seconds } },
      });
    const [moved, lost] = [await withWill(name, delay), await withWill("lost", delay + 1)];
    const back = await connect(brokers.other.port, name, { clean: false });
    if (!stays) await back.endAsync();
    await until(() => !moved.connected);
    lost.stream.destroy();
    await until(() => office.received.includes("dead lost"));
    assert.deepEqual(office.received, ["dead lost"]);
  }

  test("artemis: a delayed will is dropped if its device is back on another broker", () =>
    assertNoWillAfterAMove("moved", 1, true));

  test("artemis: a delayed will is dropped if its device has been back", () =>
    assertNoWillAfterAMove("visitor", 2, false));

  describe("after a restore", () => {
    before(async () => {
      const marked = KINDS.flatMap((kind) =>
        [`ended-${kind}`, `renewed-${kind}`].map((id) => ({ id, ...brokers[kind] })),
      );
      await Promise.all(marked.map(({ id, port }) => store(port, id)));
      for (const { id } of marked) await (await connect(brokers.other.port, id)).endAsync();
      await site.twinlog("backup --to backup");
      await Promise.all(KINDS.map((kind) => store(brokers[kind].port, `renewed-${kind}`)));
      await site.restore("backup");
    });

    onEach("a session that was ended stays so", async ({ port }, kind) => {
      assert.equal((await connect(port, `ended-${kind}`, { clean: false })).hadSession, false);
    });

    onEach("a session that is later than its mark stays", ({ port }, kind) => assertKept(port, `renewed-${kind}`));
  });
});
