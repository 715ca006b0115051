import assert from "node:assert/strict";
import { connect, createServer } from "node:net";
import { after, before, describe, test } from "node:test";
import { promisify } from "node:util";
import { Aedes } from "aedes";
import mqttPacket from "mqtt-packet";
import { useTwinlog } from "../aedes/src/index.js";
import { freePort, Site, until } from "./harness.js";

describe("In a cluster of Aedes brokers", { timeout: 600_000 }, () => {
  const site = new Site();
  /** @type {(() => unknown)[]} */
  const stops = [];

  /**
   * @param {string | undefined} agent
   * @param {import("aedes").AedesOptions} options
   */
  async function startBroker(agent, options = {}) {
    const broker = await Aedes.createBroker(options);
    if (agent) await useTwinlog(broker, { socket: site.socketOf(agent), timeoutMs: 120_000 }).ready;
    const port = await freePort();
    const server = createServer((socket) => broker.handle(socket)).listen(port, "127.0.0.1");
    stops.push(() => [broker, server].forEach((each) => each.close()));
    return Object.assign(/** @type {any} */ (broker), { port });
  }

  before(async () => {
    await site.up(1);
    await Promise.all(["east", "west"].map((name) => site.startAgent(name)));
    await site.twinlog("users add ada", "key");
  });

  after(() => {
    stops.forEach((stop) => stop());
    return site.close();
  });

  test("late word of the loser does not close the winner, but a broker without the adapter does", async () => {
    const east = await startBroker("east");
    const [west, plain] = [await startBroker("west", { mq: east.mq }), await startBroker(undefined, { mq: east.mq })];
    await site.connectPatiently(west.port, "pump");
    const winner = await site.connectPatiently(east.port, "pump");
    await promisify(west.publish.bind(west))({ topic: `$SYS/${west.id}/new/clients`, payload: Buffer.from("pump") });
    assert.equal(east.clients.pump?.closed, false);
    await site.connect(plain.port, "pump");
    await until(() => !winner.connected);
  });

  test("a message behind a CONNECT is published once, though a forbidden one follows", async () => {
    const broker = await startBroker("east");
    await site.twinlog("permissions deny secret --publish --all");
    const office = await site.connectPatiently(broker.port, "office");
    await office.subscribeAsync("pay");
    /** @type {any[]} */
    const packets = [
      { cmd: "connect", clientId: "till", username: "ada", password: Buffer.from("key") },
      ...["pay", "secret"].map((topic) => ({ cmd: "publish", topic, payload: "early" })),
    ];
    const till = connect(broker.port, "127.0.0.1").on("error", () => {});
    till.resume().write(Buffer.concat(packets.map((packet) => mqttPacket.generate(packet))));
    await until(async () => till.destroyed && (await site.brokersOf("till")).length === 0);
    await office.publishAsync("pay", "last");
    await until(() => office.received.includes("pay last"));
    assert.deepEqual(office.received, ["pay early", "pay last"]);
  });

  test("a dead broker's will on a topic that is now denied is dropped, with no error", async () => {
    const broker = await startBroker("east", { heartbeatInterval: 25 });
    /** @type {string[]} */
    const mishaps = [];
    broker.on("error", (/** @type {Error} */ error) => mishaps.push(error.message));
    broker.on("publish", (/** @type {{ topic: string }} */ { topic }) => topic === "status" && mishaps.push(topic));
    await site.twinlog("permissions deny status --publish --all");
    await site.connectPatiently(broker.port, "valve");
    const will = { topic: "status", payload: Buffer.from("gone"), qos: 0 };
    const wills = [{ ...will, clientId: "valve", brokerId: "dead" }];
    broker.persistence.streamWill = () => wills.map((each) => ({ ...each }));
    broker.persistence.delWill = async () => wills.pop();
    await until(() => wills.length === 0 || mishaps.length > 0);
    assert.deepEqual(mishaps, []);
  });

  test("a dead broker's will is dropped if its topic is denied, though its device stays away", async () => {
    const [east, west] = [await startBroker("east"), await startBroker("west")];
    await site.connectPatiently(east.port, "gate", { will: { topic: "alarm", payload: Buffer.from("gone") } });
    const will = { ...(await east.persistence.getWill({ id: "gate" })) };
    await site.twinlog("permissions deny alarm --publish --all");
    const passes = await promisify(west.authorizePublish)(null, will).then(
      () => will.topic === "alarm",
      () => false,
    );
    assert.equal(passes, false);
  });

  test("a dead broker's will goes by its own user, whoever has its ID now", async () => {
    const [east, west] = [await startBroker("east"), await startBroker("west")];
    await site.twinlog("users add eve", "key");
    await site.twinlog("permissions deny siren --publish --user ada");
    await site.connectPatiently(east.port, "door", {
      username: "eve",
      will: { topic: "siren", payload: Buffer.from("gone") },
    });
    const stored = await east.persistence.getWill({ id: "door" });
    await site.connectPatiently(west.port, "of-ada");
    const passes = async (/** @type {unknown} */ client) => {
      const will = { ...stored };
      await promisify(west.authorizePublish)(client, will);
      return will.topic === "siren";
    };
    assert.deepEqual([await passes(null), await passes(west.clients["of-ada"])], [true, true]);
    await site.twinlog("users disable eve");
    assert.equal(await passes(null), false);
  });
});
