import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createRequire } from "node:module";
import { connect, createServer } from "node:net";
import { after, afterEach, before, describe, test } from "node:test";
import { Aedes } from "aedes";
import { useTwinlog } from "../aedes/src/index.js";
import { freePort, serve, Site, until } from "./harness.js";

/** A store of sessions that outlasts its brokers. */
class Store {
  /** The memory store of the first broker. @type {any} */
  #data;
  /** These run in place of its methods. @type {Record<string | symbol, () => Promise<void>>} */
  faults = {};
  /** A subscription waits for this. @type {Promise<unknown>} */
  gate = Promise.resolve();

  async newBroker() {
    if (!this.#data) {
      const first = await Aedes.createBroker();
      this.#data = /** @type {any} */ (first).persistence;
      first.close();
    }
    // As in aedes-persistence-redis, a process can clear only the messages that it has numbered.
    const numbered = new Set();
    // There, too, only the last of several equal subscriptions is answered.
    const waiting = new Map();
    /** @type {Record<string | symbol, (client: { id: string }, argument: any) => Promise<unknown>>} */
    const own = {
      addSubscriptions: (client, subscriptions) =>
        new Promise((resolve) => {
          const key = `${client.id} ${subscriptions[0].topic}`;
          waiting.set(key, resolve);
          this.gate.then(() => this.#data.addSubscriptions(client, subscriptions).then(waiting.get(key)));
        }),
      outgoingUpdate: (client, packet) => {
        numbered.add(`${client.id} ${packet.messageId}`);
        return this.#data.outgoingUpdate(client, packet);
      },
      outgoingClearMessageId: async (client, packet) =>
        numbered.delete(`${client.id} ${packet.messageId}`)
          ? this.#data.outgoingClearMessageId(client, packet)
          : undefined,
    };
    const persistence = new Proxy(this.#data, {
      get: (data, name) => this.faults[name] ?? own[name] ?? data[name]?.bind?.(data) ?? data[name],
      set: (_, name, method) => Reflect.set(own, name, method),
    });
    return Aedes.createBroker({ persistence });
  }
}

/** One that brokers may share. */
class RedisStore {
  #address;

  /** @param {{ host: string, port: number }} address */
  constructor(address) {
    this.#address = address;
  }

  async newBroker() {
    const persistence = createRequire(import.meta.url)("aedes-persistence-redis")(this.#address);
    const broker = await Aedes.createBroker({ persistence });
    broker.on("closed", () => persistence.destroy());
    return broker;
  }
}

describe("A clean start elsewhere ends a session that is stored outside Aedes", { timeout: 600_000 }, () => {
  const site = new Site();
  /** @type {(() => unknown)[]} */
  const stops = [];
  let other = 0;

  /**
   * @param {string} name
   * @param {Store | RedisStore} store
   * @param {() => string[]} [storedClients]
   */
  async function startBroker(name, store, storedClients) {
    const broker = await store.newBroker();
    await useTwinlog(broker, { socket: site.socketOf(name), timeoutMs: 120_000, storedClients, warn: () => {} }).ready;
    const port = await freePort();
    const server = createServer((socket) => broker.handle(socket)).listen(port, "127.0.0.1");
    const stop = () => [broker, server].forEach((each) => each.close());
    stops.push(stop);
    return { port, stop, persistence: /** @type {any} */ (broker).persistence };
  }

  /**
   * Whether the device finds a session. It leaves one.
   * @param {{ port: number }} broker
   * @param {string} clientId
   */
  async function resumes({ port }, clientId) {
    const device = await site.connectPatiently(port, clientId, { clean: false });
    await device.subscribeAsync(clientId, { qos: 1 });
    await device.endAsync();
    await until(async () => (await site.brokersOf(clientId)).length === 0);
    return device.hadSession;
  }

  /** @param {string} clientId */
  const startCleanElsewhere = async (clientId) => (await site.connectPatiently(other, clientId)).endAsync();

  /** @type {(broker: string, client: string) => Promise<void>} */
  async function storeBySimpleAdapter(broker, client) {
    const simple = connect(site.socketOf(broker));
    simple.write(
      `${JSON.stringify({ id: 1, op: "admit", client, user: "ada", password: "key", keepSession: true })}\n`,
    );
    assert.match(`${await once(simple, "data")}`, /"connection"/);
    simple.destroy();
    await until(async () => (await site.brokersOf(client)).length === 0);
  }

  before(async () => {
    await site.up(1);
    await Promise.all(["home", "twin", "other", "old"].map((name) => site.startAgent(name)));
    await site.twinlog("users add ada", "key");
    await site.twinlog("users add bob", "key");
    await site.twinlog("sessions assign --user ada");
    other = (await startBroker("other", new Store())).port;
  });

  // Or they would go on auditing their own stores under the names that the next test's brokers have.
  afterEach(() => stops.splice(1).forEach((stop) => stop()));

  after(() => {
    stops.forEach((stop) => stop());
    return site.close();
  });

  test("if Aedes dies before it has discarded it", async () => {
    const store = new Store();
    const first = await startBroker("home", store);
    await resumes(first, "dies");
    await startCleanElsewhere("dies");
    await new Promise((hasDied) => {
      store.faults.cleanSubscriptions = () => new Promise(() => hasDied(first.stop()));
      site.connectPatiently(first.port, "dies", { clean: false }).catch(() => {});
    });
    store.faults = {};
    const second = await startBroker("home", store);
    assert.deepEqual([await resumes(second, "dies"), await resumes(second, "dies")], [false, true]);
  });

  test("if the store fails to discard it at first", async () => {
    const store = new Store();
    const home = await startBroker("home", store);
    await resumes(home, "fails");
    await startCleanElsewhere("fails");
    store.faults.cleanSubscriptions = () => Promise.reject(new Error("the store is down"));
    await assert.rejects(site.connect(home.port, "fails", { clean: false }), { code: 3 });
    store.faults = {};
    assert.deepEqual([await resumes(home, "fails"), await resumes(home, "fails")], [false, true]);
  });

  test("once for all the brokers that share the store", async () => {
    const store = new RedisStore(await site.startRedis());
    const [home, twin] = [await startBroker("home", store), await startBroker("twin", store)];
    await resumes(home, "shared");
    await startCleanElsewhere("shared");
    assert.deepEqual([await resumes(twin, "shared"), await resumes(home, "shared")], [false, true]);
    await assert.rejects(site.connect(home.port, "$twinlog"), { code: 2 });
  });

  test("but a store that has no conditional writes takes a second broker only once the first has left", async () => {
    const store = new Store();
    const home = await startBroker("home", store);
    await resumes(home, "sole");
    /** @param {string[]} [formerBrokers] */
    async function join(formerBrokers) {
      const broker = await store.newBroker();
      stops.push(() => broker.close());
      const port = await serve(broker);
      return { port, ...useTwinlog(broker, { socket: site.socketOf("twin"), formerBrokers }) };
    }
    const refused = await join();
    await assert.rejects(refused.ready, /twin cannot share its store with home.*formerBrokers: \["home"\]/);
    await assert.rejects(site.connect(refused.port, "sole"), { code: 3 });
    home.stop();
    (await startBroker("home", store)).stop();
    assert.equal(await resumes(await join(["home"]), "sole"), true);
  });

  test("in each store, if the brokers share none", async () => {
    const [home, twin] = [await startBroker("home", new Store()), await startBroker("twin", new Store())];
    await resumes(home, "apart");
    await resumes(twin, "apart");
    await startCleanElsewhere("apart");
    assert.deepEqual([await resumes(twin, "apart"), await resumes(twin, "apart")], [false, true]);
    assert.equal(await resumes(home, "apart"), false);
  });

  test("but not a later one in a store that the marked broker then joins", async () => {
    const alone = await startBroker("home", new Store());
    await resumes(alone, "moves");
    await startCleanElsewhere("moves");
    alone.stop();
    const store = new RedisStore(await site.startRedis());
    assert.equal(await resumes(await startBroker("twin", store), "moves"), false);
    assert.equal(await resumes(await startBroker("home", store), "moves"), true);
  });

  test("and devices that come together get in, though the store answers only one of equal calls", async () => {
    const store = new Store();
    const home = await startBroker("home", store);
    // Each admission now finds that the store has lost its broker's note.
    await home.persistence.cleanSubscriptions({ id: "$twinlog" });
    const ids = Array.from({ length: 20 }, (_, number) => `together-${number}`);
    store.gate = until(async () => (await site.brokersOf("together-")).length === ids.length);
    await Promise.all(ids.map((id) => site.connect(home.port, id, { clean: false })));
  });

  test("and a session that went with its store no longer keeps other users out", async () => {
    const first = await startBroker("home", new Store());
    await resumes(first, "vanished");
    first.stop();
    await startBroker("home", new Store());
    await until(() => site.connect(other, "vanished", { username: "bob" }).catch(() => false));
  });

  test("and an unstamped session that is gone no longer keeps other users out", async () => {
    const first = await startBroker("home", new Store());
    await resumes(first, "lost-stamped");
    first.stop();
    await storeBySimpleAdapter("home", "lost-plain");
    await startBroker("home", new Store());
    await until(() => site.connect(other, "lost-stamped", { username: "bob" }).catch(() => false));
    await assert.doesNotReject(site.connectPatiently(other, "lost-plain", { username: "bob" }));
  });

  test("and so does one whose broker says nothing, once the operator has that broker forgotten", async () => {
    await site.startAgent("silent");
    await storeBySimpleAdapter("silent", "lost-silently");
    await assert.rejects(site.connectPatiently(other, "lost-silently", { username: "bob" }), { code: 2 });
    await site.twinlog("sessions forget silent");
    await assert.doesNotReject(site.connectPatiently(other, "lost-silently", { username: "bob" }));
  });

  test("and closes a device that is still in it because its agent was down", async () => {
    const agent = await site.startAgent("away");
    const home = await startBroker("away", new Store());
    const device = await site.connectPatiently(home.port, "unaware", { clean: false });
    await agent.stop();
    await startCleanElsewhere("unaware");
    await until(async () => (await site.brokersOf("unaware")).length === 0);
    await site.startAgent("away");
    await until(() => !device.connected);
  });

  test("and a list of the store leaves a stamped session's record as it is", async () => {
    await site.startAgent("relister");
    const store = new Store();
    const first = await startBroker("relister", store);
    await resumes(first, "relisted");
    first.stop();
    (await startBroker("relister", store, () => ["relisted"])).stop();
    assert.match(await site.twinlog("scan mqtt_sessions --json"), /"relisted".*"stamped":"relister"/);
  });

  test("with its queued messages", async () => {
    const home = await startBroker("home", new Store());
    await resumes(home, "queued");
    const sender = await site.connectPatiently(home.port, "sender");
    await sender.publishAsync("queued", "old", { qos: 2 });
    await startCleanElsewhere("queued");
    const device = await site.connectPatiently(home.port, "queued", { clean: false });
    await device.subscribeAsync("queued", { qos: 1 });
    await sender.publishAsync("queued", "new", { qos: 1 });
    await until(() => device.received.includes("queued new"));
    assert.deepEqual(device.received, ["queued new"]);
  });

  /**
   * @param {string[]} clientIds
   * @param {Store | RedisStore} store
   */
  async function storeWithoutAdapter(clientIds, store = new Store(), { afresh = false } = {}) {
    const plain = await store.newBroker();
    const port = await freePort();
    const server = createServer((socket) => plain.handle(socket)).listen(port, "127.0.0.1");
    for (const clientId of clientIds) {
      if (afresh) await (await site.connect(port, clientId)).endAsync();
      await resumes({ port }, clientId);
    }
    [plain, server].forEach((each) => each.close());
    return store;
  }

  /** @param {string} clientId */
  const hasMark = async (clientId, broker = "old") =>
    new RegExp(`"${clientId}".*"stale":"[^"]*${broker}`).test(await site.twinlog("scan mqtt_sessions --json"));

  /** Waits until a clean start of a new ID does, or does not, leave a mark for a broker. @param {boolean} leavesMark */
  async function untilCleanStart(leavesMark, broker = "old") {
    let clientId = "";
    await until(async () => {
      await startCleanElsewhere((clientId = randomUUID()));
      return (await hasMark(clientId, broker)) === leavesMark;
    });
    return clientId;
  }

  test("if it is older than the adapter", async () => {
    const store = await storeWithoutAdapter(["older", "untouched"]);
    const adapted = await startBroker("old", store);
    const stranger = await untilCleanStart(true);
    adapted.stop();
    await startCleanElsewhere("older");
    const again = await startBroker("old", store);
    await until(async () => !(await hasMark(stranger)));
    assert.deepEqual([await resumes(again, "older"), await resumes(again, "older")], [false, true]);
    assert.equal(await resumes(again, "untouched"), true);
    again.stop();
  });

  test("if it is older than the adapter, and was listed once", async () => {
    const store = await storeWithoutAdapter(["listed", "spared"]);
    const many = Array.from({ length: 200 }, (_, number) => `${number}`.padEnd(200, "x"));
    (await startBroker("old", store, () => ["listed", ...many, "spared"])).stop();
    const adapted = await startBroker("old", store);
    await untilCleanStart(false);
    await startCleanElsewhere("listed");
    assert.deepEqual([await resumes(adapted, "listed"), await resumes(adapted, "spared")], [false, true]);
    adapted.stop();
  });

  test("but not the next session, if a broker of its store has no adapter yet", async () => {
    const store = await storeWithoutAdapter(["rolling"], new RedisStore(await site.startRedis()));
    const [home, old] = [await startBroker("home", store), await startBroker("old", store)];
    await (await site.connectPatiently(home.port, "rolling")).endAsync();
    await storeWithoutAdapter(["rolling"], store);
    assert.equal(await resumes(old, "rolling"), true);
  });

  test("if it is younger than the backup that the cluster was restored from", async () => {
    await site.twinlog("backup --to backup");
    const home = await startBroker("old", new Store());
    await resumes(home, "restored");
    await site.restore("backup");
    await until(async () => (await site.twinlog("scan mqtt_sessions --json")).includes('"restored"'));
    await startCleanElsewhere("restored");
    assert.equal(await resumes(home, "restored"), false);
  });

  test("but not the next session, if a restore brings its mark back", async () => {
    await site.startAgent("marked");
    const home = await startBroker("marked", new Store());
    for (const clientId of ["again", "renewed"]) {
      await resumes(home, clientId);
      await startCleanElsewhere(clientId);
    }
    await site.twinlog("backup --to marks");
    assert.deepEqual([await resumes(home, "again"), await resumes(home, "renewed")], [false, false]);
    await (await site.connectPatiently(home.port, "sender")).publishAsync("renewed", "kept", { qos: 2 });
    await site.restore("marks");

    const device = await site.connectPatiently(home.port, "renewed", { clean: false });
    assert.equal(device.hadSession, true);
    await until(() => device.received.includes("renewed kept"));
    await startCleanElsewhere("again");
    assert.equal(await resumes(home, "again"), false);
  });

  test("but not the next session, if that began without the adapter", async () => {
    const store = new Store();
    const first = await startBroker("twin", store);
    await resumes(first, "unseen");
    await startCleanElsewhere("unseen");
    first.stop();
    await storeWithoutAdapter(["unseen"], store, { afresh: true });
    assert.equal(await resumes(await startBroker("twin", store), "unseen"), true);
  });

  test("but not the next session, if both began without the adapter", async () => {
    await site.startAgent("late");
    const store = await storeWithoutAdapter(["twice"]);
    (await startBroker("late", store, () => ["twice"])).stop();
    await startCleanElsewhere("twice");
    await storeWithoutAdapter(["twice"], store, { afresh: true });
    assert.equal(await resumes(await startBroker("late", store), "twice"), true);
  });

  test("but not another user's, after a restore", async () => {
    await site.twinlog("backup --to ownerless");
    await resumes(await startBroker("home", new Store(), () => ["owned"]), "owned");
    await site.restore("ownerless");
    await until(async () => (await site.twinlog("scan mqtt_sessions --json")).includes('"owned"'));
    await assert.rejects(site.connectPatiently(other, "owned", { username: "bob" }), { code: 2 });
  });

  test("but not another user's that its broker cannot list, after a restore", async () => {
    await site.twinlog("backup --to unlisted");
    await site.startAgent("mute");
    const home = await startBroker("mute", await storeWithoutAdapter(["ancient"]));
    for (const clientId of ["coveted", "given-up"]) await resumes(home, clientId);
    await site.restore("unlisted");
    await untilCleanStart(true, "mute");
    for (const clientId of ["coveted", "given-up"])
      await assert.rejects(site.connectPatiently(other, clientId, { username: "bob" }), { code: 2 });
    await until(async () => (await site.brokersOf("given-up")).length + (await site.brokersOf("coveted")).length === 0);
    await startCleanElsewhere("given-up");
    assert.deepEqual([await resumes(home, "coveted"), await resumes(home, "given-up")], [true, false]);
  });
});
