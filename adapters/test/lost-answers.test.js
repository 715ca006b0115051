import assert from "node:assert/strict";
import { createConnection, createServer } from "node:net";
import { createInterface } from "node:readline";
import { after, before, describe, test } from "node:test";
import { Aedes } from "aedes";
import { useTwinlog } from "../aedes/src/index.js";
import { freePort, Site, until, whileUnavailable } from "./harness.js";

describe("A session on Aedes that a clean start elsewhere has ended is not resumed", { timeout: 600_000 }, () => {
  const site = new Site();
  /** @type {(() => unknown)[]} */
  const stops = [];
  let [home, other] = [0, 0];
  /** The sockets between each broker and its agent. @type {Record<string, import("node:net").Socket[]>} */
  const links = {};

  /** @param {string} name */
  async function startBroker(name) {
    await site.startAgent(name);
    const relay = createServer((adapter) => {
      const agent = createConnection(site.socketOf(name));
      links[name] = [agent, adapter].map((socket) => socket.on("error", () => {}));
      adapter.pipe(agent).pipe(adapter);
    }).listen(site.socketOf(`${name}-relay`));
    const broker = await Aedes.createBroker();
    useTwinlog(broker, { socket: site.socketOf(`${name}-relay`), timeoutMs: 1000, warn: () => {} });
    const port = await freePort();
    const server = createServer((socket) => broker.handle(socket)).listen(port, "127.0.0.1");
    stops.push(() => [broker, server, relay].forEach((each) => each.close()));
    return port;
  }

  /** These brokers wait only a second for their agents. @type {Site["connect"]} */
  const connect = (...words) => whileUnavailable(() => site.connect(...words), true);

  /** @param {string} clientId */
  async function resumes(clientId) {
    const device = await connect(home, clientId, { clean: false });
    await device.subscribeAsync("kept", { qos: 1 });
    await device.endAsync();
    await until(async () => (await site.brokersOf(clientId)).length === 0);
    return device.hadSession;
  }

  /** @param {string} clientId */
  const startCleanElsewhere = async (clientId) => (await connect(other, clientId)).endAsync();

  before(async () => {
    await site.up(1);
    [home, other] = await Promise.all(["home", "other"].map(startBroker));
    await site.twinlog("users add ada", "key");
    await site.twinlog("permissions deny forbidden --all");
  });

  after(() => {
    stops.forEach((stop) => stop());
    return site.close();
  });

  test("if nothing goes wrong", async () => {
    assert.deepEqual([await resumes("plain"), await resumes("plain")], [false, true]);
    await startCleanElsewhere("plain");
    assert.equal(await resumes("plain"), false);
  });

  test("if the agent's answer came too late for the device", async () => {
    await resumes("late");
    await startCleanElsewhere("late");
    const [, adapter] = links.home;
    adapter.cork();
    await assert.rejects(site.connect(home, "late", { clean: false }), { code: 3 });
    await until(() => adapter.writableLength > 0);
    adapter.uncork();
    assert.equal(await resumes("late"), false);
  });

  test("but a clean start that timed out ends no later session, wherever it was held up", async () => {
    for (const step of [/"op":"(check|admit)"/, /"op":"(take|admit)"/]) {
      const [agent, adapter] = links.other;
      let held = "";
      /** @param {Buffer} lines */
      const relay = (lines) => (held || step.test(`${lines}`) ? (held += lines) : agent.write(lines));
      adapter.unpipe(agent).on("data", relay).resume();
      await assert.rejects(site.connect(other, "refused"), { code: 3 });
      await resumes("refused");
      agent.write(held);
      adapter.off("data", relay).pipe(agent);
      await startCleanElsewhere("refused-probe");
      await until(async () => (await site.brokersOf("refused")).length === 0);
      assert.equal(await resumes("refused"), true);
    }
  });

  test("if an earlier clean start on Aedes was refused for its will", async () => {
    await resumes("will");
    await assert.rejects(connect(home, "will", { will: { topic: "forbidden", payload: "" } }), { code: 5 });
    await startCleanElsewhere("will");
    assert.equal(await resumes("will"), false);
  });

  test("if the agent's answer was lost", async () => {
    await resumes("lost");
    await startCleanElsewhere("lost");
    const [agent, adapter] = links.home;
    agent.unpipe(adapter);
    const resumed = resumes("lost");
    for await (const line of createInterface(agent)) {
      if (JSON.parse(line).ticket) break;
      adapter.write(`${line}\n`);
    }
    agent.destroy();
    adapter.end();
    assert.equal(await resumed, false);
  });
});
