import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { after, before, describe, test } from "node:test";
import { promisify } from "node:util";
import { Aedes } from "aedes";
import { useTwinlog } from "../aedes/src/index.js";
import { stampsOf } from "../aedes/src/sessions.js";
import { serve, Site, until } from "./harness.js";

/** @type {any} */
const inRedis = createRequire(import.meta.url)("aedes-persistence-redis");

describe("A session that Aedes stored without the adapter", { timeout: 600_000 }, () => {
  const site = new Site();
  /** @type {(() => unknown)[]} */
  const stops = [];
  /** @type {any} */
  let other;

  /** @type {(redis?: object) => Promise<any>} */
  async function startPlain(redis) {
    const persistence = redis && inRedis(redis);
    const broker = await Aedes.createBroker({ persistence });
    const stop = () => promisify(broker.close.bind(broker))();
    broker.on("closed", () => persistence?.destroy());
    stops.push(stop);
    return Object.assign(broker, { stop, port: await serve(broker) });
  }

  /** @type {(broker: any, name: string) => Promise<any>} */
  async function adapt(broker, name) {
    await useTwinlog(broker, { socket: site.socketOf(name), timeoutMs: 120_000, warn: () => {} }).ready;
    return broker;
  }

  /** Leaves a session of ada's, with one message. @type {(broker: any, id: string) => Promise<void>} */
  async function store(broker, id) {
    const device = await site.connectPatiently(broker.port, id, { clean: false });
    await device.subscribeAsync(id, { qos: 1 });
    await device.endAsync();
    await until(async () => !broker.clients[id] && (await site.brokersOf(id)).length === 0);
    await promisify(broker.publish.bind(broker))({ topic: id, payload: "kept", qos: 1 });
  }

  /** @type {(broker: any, id: string) => Promise<void>} */
  async function assertKept({ port }, id) {
    const device = await site.connectPatiently(port, id, { clean: false });
    assert.ok(device.hadSession, "the session is gone");
    await until(() => device.received.includes(`${id} kept`));
  }

  /** @type {(brokers: any[], id: string, username?: string) => Promise<void>} */
  async function assertRefused(brokers, id, username = "bob") {
    for (const { port } of brokers) {
      for (const clean of [false, true])
        await assert.rejects(site.connectPatiently(port, id, { username, clean }), { code: 2 });
    }
  }

  before(async () => {
    await site.up(1);
    await Promise.all(
      ["other", "listed", "replaced", "restored", "memory", "unlisted", "joiner", "late"].map((name) =>
        site.startAgent(name),
      ),
    );
    await site.twinlog("users import - --format artemis", "ada=key\nbob=key\n");
    other = await adapt(await startPlain(), "other");
  });

  after(async () => {
    for (const stop of stops) await stop();
    await site.close();
  });

  test("is stamped as its broker joins, which refuses nobody elsewhere, and goes to nobody until the operator names its heir", async () => {
    const broker = await startPlain(await site.startRedis());
    const fleet = Array.from({ length: 400 }, (_, number) => `${number}`.padEnd(200, "x"));
    await Promise.all(fleet.map((id) => broker.persistence.addSubscriptions({ id }, [{ topic: "news", qos: 1 }])));
    await store(broker, "pump");
    let isListed = false;
    const joining = adapt(broker, "listed").finally(() => (isListed = true));
    for (let number = 0; !isListed; number++)
      await (await site.connect(other.port, `meanwhile-${number}`, { clean: number % 2 === 0 })).endAsync();
    await joining;
    for (const id of fleet) assert.equal((await stampsOf(broker.persistence, id)).length, 1);
    for (const user of ["ada", "bob"]) await assertRefused([broker, other], "pump", user);
    await site.twinlog("sessions assign --user ada --prefix pump");
    await assertRefused([broker, other], "pump");
    await assertKept(broker, "pump");
  });

  test("is told from a later one, which began while the adapter was off", async () => {
    await site.twinlog("sessions assign --user ada --prefix twice");
    const redis = await site.startRedis();
    const first = await startPlain(redis);
    await store(first, "twice");
    await (await adapt(first, "replaced")).stop();
    await (await site.connectPatiently(other.port, "twice")).endAsync();
    const second = await startPlain(redis);
    await (await site.connect(second.port, "twice")).endAsync();
    await store(second, "twice");
    await assertKept(await adapt(second, "replaced"), "twice");
  });

  test("stays ended after a restore", async () => {
    await site.twinlog("sessions assign --user ada --prefix ended");
    const broker = await startPlain(await site.startRedis());
    await store(broker, "ended");
    await adapt(broker, "restored");
    await (await site.connectPatiently(other.port, "ended")).endAsync();
    await site.twinlog("backup --to marked");
    await site.restore("marked");
    assert.equal((await site.connectPatiently(broker.port, "ended", { clean: false })).hadSession, false);
  });

  test("and one in memory that a backup lacks, is listed after the restore", async () => {
    const broker = await adapt(await startPlain(), "memory");
    await site.twinlog("backup --to early");
    await store(broker, "young");
    await site.restore("early");
    await assertRefused([other, broker], "young");
    await site.connectPatiently(other.port, "unheard-of", { username: "bob" });
    await assertKept(broker, "young");
  });

  test("keeps its messages if it may have replaced an ended one, in a store that cannot be listed", async () => {
    await site.twinlog("sessions assign --user ada --prefix unsure");
    const broker = await startPlain();
    await store(broker, "unsure");
    /** @type {string[]} */
    const setAside = [];
    broker.on("undelivered", (/** @type {any} */ { payload }) => setAside.push(`${payload}`));
    await adapt(broker, "unlisted");
    await (await site.connectPatiently(other.port, "unsure")).endAsync();
    const { hadSession } = await site.connectPatiently(broker.port, "unsure", { clean: false });
    await broker.stop();
    await site.twinlog("sessions forget unlisted");
    assert.deepEqual([hadSession, setAside], [false, ["kept"]]);
  });

  test("is ended by a clean start from before its broker joined", { todo: "a known bug" }, async () => {
    await site.twinlog("sessions assign --user ada --prefix early");
    const broker = await startPlain(await site.startRedis());
    await store(broker, "early");
    await (await site.connectPatiently(other.port, "early")).endAsync();
    await adapt(broker, "joiner");
    assert.equal((await site.connectPatiently(broker.port, "early", { clean: false })).hadSession, false);
  });

  test("goes to nobody though its store cannot be listed, and new IDs wait only while its broker is down", async () => {
    const broker = await startPlain();
    await store(broker, "valve");
    await assertRefused([await adapt(broker, "late"), other], "valve");
    await store(other, "newcomer");
    await site.twinlog("sessions assign --user ada --prefix valve");
    await assertKept(broker, "valve");
    await broker.stop();
    await assert.rejects(site.connect(other.port, "latecomer"), { code: 3 });
    await site.twinlog("sessions stop-waiting");
    await store(other, "latecomer");
    await assertRefused([other], "valve");
  });
});
