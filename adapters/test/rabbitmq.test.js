import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer as createHttpServer, request } from "node:http";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import amqp from "amqplib";
import { freePort, Site, until } from "./harness.js";

/** Debian's /usr/sbin/rabbitmq-server would change to the system's user and folders. */
const server = process.env.RABBITMQ_SERVER ?? "/usr/lib/rabbitmq/bin/rabbitmq-server";

describe("RabbitMQ with the agent as its back end", { timeout: 900_000 }, () => {
  const site = new Site();
  let port = 0;
  let amqpPort = 0;
  let agentPort = 0;
  let managementPort = 0;
  /** @type {import("./harness.js").Program} */
  let agent;

  async function startAgent(management = managementPort) {
    const addresses = ["--http", `127.0.0.1:${agentPort}`, "--management", `127.0.0.1:${management}`];
    agent = await site.startAgent("rabbit", ...addresses);
    await until(() => fetch(`http://127.0.0.1:${agentPort}/`).catch(() => false));
  }

  async function startRabbitMq() {
    const settings = [
      `listeners.tcp.1 = 127.0.0.1:${amqpPort}`,
      `mqtt.listeners.tcp.1 = 127.0.0.1:${port}`,
      "management.tcp.ip = 127.0.0.1",
      `management.tcp.port = ${managementPort}`,
      "mqtt.allow_anonymous = false",
      "handshake_timeout = 120000",
      "auth_backends.1 = http",
      "auth_http.http_method = post",
      ...["user", "vhost", "resource", "topic"].map(
        (what) => `auth_http.${what}_path = http://127.0.0.1:${agentPort}/auth/${what}`,
      ),
    ];
    writeFileSync(join(site.folder, "rabbitmq.conf"), settings.join("\n") + "\n");
    writeFileSync(join(site.folder, "plugins"), "[rabbitmq_mqtt,rabbitmq_auth_backend_http,rabbitmq_management].");
    const env = {
      HOME: site.folder,
      ERL_EPMD_ADDRESS: "127.0.0.1",
      ERL_EPMD_PORT: `${await freePort()}`,
      RABBITMQ_NODENAME: "test@localhost",
      RABBITMQ_DIST_PORT: `${await freePort()}`,
      RABBITMQ_CONFIG_FILE: join(site.folder, "rabbitmq.conf"),
      RABBITMQ_ENABLED_PLUGINS_FILE: join(site.folder, "plugins"),
      RABBITMQ_MNESIA_BASE: join(site.folder, "data"),
      RABBITMQ_LOG_BASE: join(site.folder, "log"),
      RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS: "+S 2 -start_epmd false -kernel inet_dist_use_interface {127,0,0,1}",
    };
    await site.start(["epmd", "-d"], env).printed("epmd running");
    await site.start([server], env).printed("completed with");
  }

  before(async () => {
    port = await freePort();
    amqpPort = await freePort();
    agentPort = await freePort();
    managementPort = await freePort();
    const startTwinlog = async () => {
      await site.up(1);
      await startAgent();
      await site.twinlog("users import - --format artemis --encoding UTF-8", "ada=key\nbob=key\ncat=pä s+;%&\n");
      await site.twinlog("users add operator --roles administrator", "key");
      await site.twinlog("put mqtt_policies subject=user:bob publish=own/%c/# subscribe=own/%c/#,v1.2/+");
    };
    await Promise.all([startRabbitMq(), startTwinlog()]);
  });

  after(() => site.close());

  /** @param {string} question */
  const ask = (question) => fetch(`http://127.0.0.1:${agentPort}/auth/${question}&vhost=%2F`);

  /** @type {(user: string, key: string) => Promise<string>} */
  const askToBind = async (user, key) =>
    (await ask(`topic?username=${user}&name=amq.topic&permission=read&routing_key=${encodeURIComponent(key)}`)).text();

  test("logins follow the table of users", async () => {
    const cat = { username: "cat", password: "pä s+;%&" };
    await site.connect(port, "c1", cat);
    await assert.rejects(site.connect(port, "c2", { ...cat, password: "wrong" }), { code: 4 });
    await assert.rejects(site.connect(port, "c2", { username: "guest", password: "guest" }), { code: 4 });
    await site.twinlog("users change cat --client-ids c*");
    await site.connect(port, "c2", cat);
    await assert.rejects(site.connect(port, "d1", cat), { code: 4 });
    await site.twinlog("users disable cat");
    await assert.rejects(site.connect(port, "c3", cat), { code: 4 });
  });

  test("a banned client ID is refused, and an operator sees why", async () => {
    const lastRefusal = async () => JSON.parse(await site.twinlog("devices show barred --json")).lastRefusal.reason;
    await assert.rejects(site.connect(port, "barred", { password: "wrong" }), { code: 4 });
    assert.equal(await lastRefusal(), "wrong_password");
    await site.twinlog("devices ban barred");
    await until(async () => !(await site.connect(port, "barred").catch(() => null)));
    assert.equal(await lastRefusal(), "banned");
    await site.twinlog("devices unban barred");
    await until(() => site.connect(port, "barred").catch(() => null));
  });

  test("a ban closes its device, new or old, and no other of its user", async () => {
    await site.twinlog("users add fleet", "key");
    const join = (/** @type {string} */ id) => site.connect(port, id, { username: "fleet" });
    const [old, bystander] = [await join("old~one"), await join("spared")];
    await until(async () => /old~one.*spared|spared.*old~one/.test(await (await manage("GET", "connections")).text()));
    const young = await join("young");
    await Promise.all(["young", "old~one"].map((id) => site.twinlog(`devices ban ${id}`)));
    await until(() => !old.connected && !young.connected);
    await bystander.publishAsync("alive", "", { qos: 1 });
  });

  test("a client ID may be longer than a request to RabbitMQ", { todo: "a known bug" }, async () => {
    await site.connect(port, "x".repeat(9000));
  });

  test("a client ID may have 2,500 bytes of any kind", async () => {
    await site.connect(port, "é".repeat(1250));
  });

  test("a device has its own topics, and no others", async () => {
    const watcher = await site.connect(port, "watcher");
    await watcher.subscribeAsync("#", { qos: 1 });
    /** @type {[string, (device: import("mqtt").MqttClient) => unknown][]} */
    const forbidden = [
      ["b2", (device) => device.publish("own/b1/x", "no")],
      ["b1.x", (device) => device.publish("own/b1.x", "no")],
      ["b3", (device) => device.subscribe("own/+/x")],
      ["*", (device) => device.subscribe("own/*/x")],
    ];
    for (const [clientId, act] of forbidden) {
      const device = await site.connect(port, clientId, { username: "bob" });
      act(device);
      await until(
        () => !device.connected,
        () => `${act} was allowed`,
      );
    }
    const device = await site.connect(port, "b1", { username: "bob" });
    await device.subscribeAsync(["own/b1/+", "v1.2/+"], { qos: 1 });
    await device.publishAsync("own/b1/x", "yes", { qos: 1 });
    await until(() => device.received.length > 0 && watcher.received.length > 0);
    assert.deepEqual([device.received, watcher.received], [["own/b1/x yes"], ["own/b1/x yes"]]);
  });

  test("a tenant with a dot shares no topic with another", async () => {
    const answers = [];
    for (const [user, tenant] of Object.entries({ outer: "acme", inner: "acme.eu", alone: "other.eu" })) {
      await site.twinlog(`users add ${user} --tenant ${tenant}`, "key");
      await site.twinlog(`put mqtt_policies subject=user:${user} subscribe=%t/#`);
      const key = `${tenant.split(".")[0]}.eu.x`;
      const question = `username=${user}&vhost=%2F&name=amq.topic&permission=read&routing_key=${key}`;
      answers.push(await (await fetch(`http://127.0.0.1:${agentPort}/auth/topic?${question}`)).text());
    }
    assert.deepEqual(answers, ["allow", "deny", "allow"]);
  });

  test("a name with a dot has its topics, unless they lie within another user's", async () => {
    await site.twinlog("users import - --format artemis", "ada.b=key\neve.b=key\n");
    for (const username of ["ada.b", "eve.b"]) {
      await site.twinlog(`put mqtt_policies subject=user:${username} publish=%u/# denyPublish=+/config`);
    }
    await (await site.connect(port, "e1", { username: "eve.b" })).publishAsync("eve.b/x", "yes", { qos: 1 });
    for (const [username, topic] of Object.entries({ "ada.b": "ada.b/x", "eve.b": "eve.b/config" })) {
      const device = await site.connect(port, "e2", { username });
      device.publish(topic, "no");
      await until(
        () => !device.connected,
        () => `${topic} was allowed`,
      );
    }
  });

  test("only MQTT publishes for a confined user, and one with every topic keeps its queues", async () => {
    await site.twinlog("users import - --format artemis", "wide=key\n");
    await site.twinlog("put mqtt_policies subject=user:wide publish=# subscribe=#");
    const answers = {
      "username=bob&resource=exchange&name=amq.topic": "deny",
      "username=bob&resource=exchange&name=amq.default": "deny",
      "username=bob&resource=exchange&name=amq.default&client_id=b1": "allow",
      "username=wide&resource=queue&name=invoices": "allow",
    };
    /** @type {Record<string, string>} */
    const given = {};
    for (const question of Object.keys(answers)) {
      const url = `http://127.0.0.1:${agentPort}/auth/resource?vhost=%2F&permission=write&${question}`;
      given[question] = await (await fetch(url)).text();
    }
    assert.deepEqual(given, answers);
  });

  /** Leaves a session of ada's with a message in it. @param {string} id */
  async function leaveSession(id) {
    const device = await site.connect(port, id, { clean: false });
    await device.subscribeAsync(`orders/${id}`, { qos: 1 });
    await device.endAsync();
    await (await site.connect(port, `to-${id}`)).publishAsync(`orders/${id}`, "queued", { qos: 1 });
  }

  test("a client ID passes only to a user with a pattern for it, or with no session and the topics of the last one", async () => {
    await leaveSession("pump");
    await assert.rejects(site.connect(port, "pump", { username: "bob", clean: false }), { code: 4 });
    const device = await site.connect(port, "pump", { clean: false });
    await device.subscribeAsync("orders/pump", { qos: 1 });
    await until(() => device.received.includes("orders/pump queued"));

    await site.twinlog("users import - --format artemis", "peer=key\nheir=key\n");
    await assert.rejects(site.connect(port, "pump", { username: "peer", clean: false }), { code: 4 });
    await (await site.connect(port, "pump")).endAsync();
    await site.connect(port, "pump", { username: "peer" });
    await site.twinlog("put mqtt_policies subject=user:heir subscribe=%u/#");
    await site.twinlog("users disable peer");
    await assert.rejects(site.connect(port, "pump", { username: "heir" }), { code: 4 });
    await site.twinlog("users change heir --client-ids pump");
    await site.connect(port, "pump", { username: "heir" });
  });

  test("a user with more topics cannot lock a device out", async () => {
    await site.connect(port, "sensor", { username: "bob" });
    await assert.rejects(site.connect(port, "sensor"), { code: 4 });
    await site.connect(port, "sensor", { username: "bob" });
  });

  test("a device gets its ID back from a user that was disabled", async () => {
    await site.twinlog("users import - --format artemis", "kim=key\nlee=key\nmax=key\n");
    for (const username of ["kim", "lee"]) {
      await site.twinlog(`put mqtt_policies subject=user:${username} publish=%u/#`);
      await site.connect(port, "meter", { username });
    }
    await site.twinlog("users disable lee");
    await assert.rejects(site.connect(port, "meter", { username: "lee" }), { code: 4 });
    await site.connect(port, "meter", { username: "kim" });
  });

  test("but not if that user subscribed with topics that it got after its login", async () => {
    await site.twinlog("put mqtt_policies subject=user:max publish=%u/#");
    const device = await site.connect(port, "gauge", { username: "max", clean: false });
    const record = () => site.twinlog("get mqtt_last_users client=gauge vhost=/ --json");
    const atLogin = await record();
    await site.twinlog("put mqtt_policies subject=user:max publish=%u/# subscribe=wages/#");
    await until(async () => (await askToBind("max", "wages.#")) === "allow");
    await device.subscribeAsync("wages/#", { qos: 1 });
    await until(async () => (await record()) !== atLogin);
    await site.twinlog("users remove max");
    for (const username of ["max", "kim"]) await assert.rejects(site.connect(port, "gauge", { username }), { code: 4 });
  });

  test("a session does not pass on with the subscriptions that its user has lost", async () => {
    await site.twinlog("users add ned", "key");
    await site.twinlog("put mqtt_policies subject=user:ned publish=%u/# subscribe=wages/#");
    await (await site.connect(port, "laptop", { username: "ned", clean: false })).subscribeAsync("wages/#", { qos: 1 });
    await site.twinlog("put mqtt_policies subject=user:ned publish=%u/#");
    await site.connect(port, "laptop", { username: "ned", clean: false });
    await assert.rejects(site.connect(port, "laptop", { username: "kim", clean: false }), { code: 4 });
  });

  test("a client ID that is not UTF-8 is refused, since it would pass for others", async () => {
    const logIn = async (/** @type {string} */ id) =>
      (await ask(`user?username=ada&password=key&client_id=${id}`)).text();
    assert.deepEqual([await logIn("x%FF"), await logIn("x%EF%BF%BD")], ["deny", "allow"]);
  });

  /** @type {(method: string, path: string, body?: object, user?: string) => Promise<Response>} */
  const manage = (method, path, body, user = "operator") =>
    fetch(`http://127.0.0.1:${managementPort}/api/${path}`, {
      method,
      headers: { authorization: `Basic ${btoa(`${user}:key`)}`, "content-type": "application/json" },
      body: body && JSON.stringify(body),
    });

  /** @type {(id: string) => string} */
  const stampsPath = (id) => `bindings/%2F/e/amq.match/q/mqtt-subscription-${id}qos1`;

  /** @param {string} id */
  const stampsOf = async (id) =>
    /** @type {{ properties_key: string }[]} */ (await (await manage("GET", stampsPath(id))).json());

  /** Makes it a session from before stamps. @param {string} id */
  async function removeStamp(id) {
    const [stamp] = await stampsOf(id);
    assert.ok((await manage("DELETE", `${stampsPath(id)}/${stamp.properties_key}`)).ok);
  }

  test("a session stays with its owner when a restore or another RabbitMQ has changed the record", async () => {
    await leaveSession("drill");
    await site.twinlog("users add twin", "key");
    await site.twinlog("update mqtt_last_users client=drill vhost=/ user=twin");
    await assert.rejects(site.connect(port, "drill", { username: "twin", clean: false }), { code: 4 });
    const device = await site.connect(port, "drill", { clean: false });
    await device.subscribeAsync("orders/drill", { qos: 1 });
    await until(() => device.received.includes("orders/drill queued"));
  });

  test("a session whose ID has no record goes only to its heir", async () => {
    await leaveSession("valve");
    await site.twinlog("delete mqtt_last_users client=valve vhost=/");
    await removeStamp("valve");
    for (const username of ["bob", "ada"]) {
      for (const clean of [false, true])
        await assert.rejects(site.connect(port, "valve", { username, clean }), { code: 4 });
    }
    await site.twinlog("sessions assign --user ada --prefix valve");
    await assert.rejects(site.connect(port, "valve", { username: "bob", clean: false }), { code: 4 });
    const device = await site.connect(port, "valve", { clean: false });
    await device.subscribeAsync("orders/valve", { qos: 1 });
    await until(() => device.received.includes("orders/valve queued"));
  });

  test("an agent that starts marks such sessions for other agents, and renews the record of an absent device", async () => {
    await leaveSession("found");
    await leaveSession("absent");
    await removeStamp("absent");
    await agent.stop();
    await site.twinlog("delete mqtt_last_users client=found vhost=/");
    await site.twinlog("update mqtt_last_users client=absent vhost=/ day=1");
    await startAgent();
    const record = (/** @type {string} */ id) =>
      site.twinlog(`get mqtt_last_users client=${id} vhost=/ --json`).catch(() => "");
    await until(async () => (await record("found")).includes('"user":""'));
    await until(async () => /"user":"ada","day":\d{5}/.test(await record("absent")));
    await until(async () => (await stampsOf("absent")).length === 1);
  });

  /** Each takes something from the user `NAME`, and gives it back. */
  const losses = {
    disabling: ["users disable NAME", "users enable NAME"],
    role: ["users change NAME --roles other", "users change NAME --roles pumps"],
    password: ["users password NAME --generate", "users password NAME"],
    topic: ["permissions deny a/b --publish --user NAME", "permissions remove a/b --publish --deny --user NAME"],
  };

  /** @param {string} username */
  async function connectNewUser(username) {
    await site.twinlog(`users add ${username} --roles pumps`, "key");
    return site.connect(port, username, { username });
  }

  /** @type {(command: string, username: string) => Promise<string>} */
  const runFor = (command, username) => site.twinlog(command.replace("NAME", username), "key");

  for (const [loss, [take, giveBack]] of Object.entries(losses)) {
    test(`a loss closes the user's connections, and no later one: ${loss}`, async () => {
      const username = `live/${loss}`;
      const bystander = await site.connect(port, `by-${loss}`);
      const device = await connectNewUser(username);
      await runFor(take, username);
      await until(() => !device.connected);
      await runFor(giveBack, username);
      const later = await site.connect(port, username, { username });
      await awaitAnotherClosing(`after-${loss}`);
      assert.deepEqual([bystander.connected, later.connected], [true, true]);
    });
  }

  /** The agent has then dealt with all earlier changes. @param {string} username */
  async function awaitAnotherClosing(username) {
    const device = await connectNewUser(username);
    await site.twinlog(`users remove ${username}`);
    await until(() => !device.connected);
  }

  test("so does one that was undone while the agent was down", async () => {
    const bystander = await connectNewUser("bystander");
    const devices = await Promise.all(Object.keys(losses).map((loss) => connectNewUser(`away-${loss}`)));
    await agent.stop();
    for (const [loss, commands] of Object.entries(losses)) {
      for (const command of loss === "topic" ? commands.slice(0, 1) : commands) await runFor(command, `away-${loss}`);
    }
    await startAgent();
    await until(() => devices.every((device) => !device.connected));
    await awaitAnotherClosing("after-restart");
    assert.ok(bystander.connected);
  });

  test("a login that is still opening ends with its password", async (t) => {
    await site.twinlog("users add slow", "key");
    const witness = await site.connect(port, "slow", { username: "slow" });
    const TUNE = Buffer.from([0, 10, 0, 30]);
    /** @type {(() => void) | undefined} */
    let goOn;
    const link = createServer((near) => {
      const far = connect(amqpPort, "127.0.0.1");
      near.on("error", () => {}).pipe(far);
      far.on("error", () => {}).on("close", () => near.end());
      far.on("data", (bytes) => (bytes.indexOf(TUNE) === 7 ? (goOn = () => near.write(bytes)) : near.write(bytes)));
    }).listen(0, "127.0.0.1");
    t.after(() => link.close());
    await once(link, "listening");
    const address = { hostname: "127.0.0.1", port: /** @type {any} */ (link.address()).port };
    const opening = amqp.connect({ ...address, username: "slow", password: "key" });
    await until(() => goOn);
    await site.twinlog("users password slow", "another");
    await until(() => !witness.connected);
    await site.connect(port, "slow", { username: "slow", password: "another" });
    goOn?.();
    await assert.rejects(opening.then((connection) => connection.close()));
    await (await amqp.connect({ ...address, port: amqpPort, username: "slow", password: "another" })).close();
  });

  /**
   * Starts the agent with a relay before the management interface, until the test ends.
   * @param {import("node:test").TestContext} t
   * @param {(path: string) => string | undefined} listFor what to ask in place of a list of connections, or nothing for an empty list
   * @param {(path: string) => [number, string] | undefined} answerTo gives a status and a body in place of RabbitMQ's
   */
  async function startAgentWithRelay(t, listFor, answerTo = () => undefined) {
    const relay = createHttpServer((asked, answer) => {
      const { url = "", method, headers } = asked;
      const path = url.startsWith("/api/connections?") ? listFor(url) : url;
      if (!path) return void answer.end("[]");
      const own = answerTo(path);
      if (own) return void answer.writeHead(own[0]).end(own[1]);
      const passed = request({ host: "127.0.0.1", port: managementPort, path, method, headers }, (given) =>
        given.pipe(answer.writeHead(Number(given.statusCode))),
      );
      asked.pipe(passed.on("error", () => answer.destroy()));
    }).listen(0, "127.0.0.1");
    t.after(async () => {
      await agent.stop();
      relay.close().closeAllConnections();
      await startAgent();
    });
    await once(relay, "listening");
    await startAgent(/** @type {any} */ (relay.address()).port);
  }

  test("without statistics, a ban closes the connections of its device's user", async (t) => {
    const [old, spared] = [await connectNewUser("blank-old"), await connectNewUser("blank-spared")];
    const [shared, aged] = [await connectNewUser("blank-shared"), await connectNewUser("blank-aged")];
    // As if through another RabbitMQ.
    await site.twinlog("users add blank-next", "key");
    assert.equal(await (await ask("user?username=blank-next&password=key&client_id=blank-shared")).text(), "allow");
    await agent.stop();
    await startAgentWithRelay(t, () => "/api/connections?disable_stats=true&columns=name,user,vhost");
    await site.twinlog("devices ban blank-old");
    await until(() => !old.connected);
    const sibling = await site.connect(port, "blank-sibling", { username: "blank-old" });
    const young = await connectNewUser("blank-young");
    await site.twinlog("delete mqtt_last_users client=blank-aged vhost=/");
    for (const id of ["aged", "shared", "young"]) await site.twinlog(`devices ban blank-${id}`);
    await until(() => !young.connected && !shared.connected);
    for (const device of [spared, sibling]) await device.subscribeAsync("last");
    await t.test("also if the ID's record has expired", { todo: "a known bug" }, () =>
      assert.rejects(aged.subscribeAsync("last")),
    );
  });

  test("a loss closes the connections that RabbitMQ has yet to list, as from its release 4.3", async (t) => {
    let isBehind = true;
    const beforeTheStart = await connectNewUser("unlisted-early");
    await agent.stop();
    await site.twinlog("users disable unlisted-early");
    await startAgentWithRelay(t, (path) => (isBehind ? undefined : path));
    const device = await connectNewUser("unlisted");
    await site.twinlog("users disable unlisted");
    await until(() => !device.connected);
    isBehind = false;
    await until(() => !beforeTheStart.connected);
  });

  /**
   * Resumes a session, and gives what it has got by the time that a last message comes.
   * @type {(username: string, topics: string[]) => Promise<string[]>}
   */
  async function receivedBy(username, topics) {
    const sender = await site.connect(port, `to-${username}`);
    for (const topic of [...topics, "last"]) await sender.publishAsync(topic, "7", { qos: 1 });
    const device = await site.connect(port, username, { username, clean: false });
    await device.subscribeAsync("last", { qos: 1 });
    await until(() => device.received.includes("last 7"));
    return device.received;
  }

  /** @type {(username: string, filters: string[]) => ReturnType<Site["connect"]>} */
  async function subscribeNewUser(username, filters) {
    await site.twinlog(`users add ${username}`, "key");
    await site.twinlog(`put mqtt_policies subject=user:${username} subscribe=last,${filters.join(",")}`);
    const device = await site.connect(port, username, { username, clean: false });
    await device.subscribeAsync([...filters, "last"], { qos: 1 });
    return device;
  }

  /** Waits until a stored session no longer has a binding. @type {(id: string, key: string) => Promise<void>} */
  const unbound = (id, key) =>
    until(async () => {
      const answer = await manage("GET", `bindings/%2F/e/amq.topic/q/mqtt-subscription-${id}qos1`);
      return !(await answer.text()).includes(`"${key}"`);
    });

  test("a stored session loses the subscriptions that its user has lost, and keeps the rest", async () => {
    await (await subscribeNewUser("stored", ["pay/#", "news/#"])).endAsync();
    await site.twinlog("put mqtt_policies subject=user:stored subscribe=last,news/#");
    await agent.printed(`The subscription of "stored" to "pay.#" has ended`);
    assert.deepEqual(await receivedBy("stored", ["pay/x", "news/x"]), ["news/x 7", "last 7"]);
  });

  test("so does one whose topics RabbitMQ takes for no key", async () => {
    await (await subscribeNewUser("unset", ["null", "undefined", "news/#"])).endAsync();
    await site.twinlog("put mqtt_policies subject=user:unset subscribe=last,news/#");
    for (const key of ["null", "undefined"]) await unbound("unset", key);
    assert.deepEqual(await receivedBy("unset", ["null", "undefined", "news/x"]), ["news/x 7", "last 7"]);
  });

  test("so does one whose user is disabled", async () => {
    await (await subscribeNewUser("resting", ["/", "//", "pay/#", "news/#"])).endAsync();
    await site.twinlog("users disable resting");
    await site.twinlog("put mqtt_policies subject=user:resting subscribe=last,news/#");
    for (const key of [".", "..", "pay.#"]) await agent.printed(`The subscription of "resting" to "${key}" has ended`);
    await site.twinlog("users enable resting");
    assert.deepEqual(await receivedBy("resting", ["/", "//", "pay/x", "news/x"]), ["news/x 7", "last 7"]);
  });

  /** Leaves a session with a binding like that of MQTT 5, which RabbitMQ then cannot list. @param {string} username */
  async function leaveUnlistableSession(username) {
    await (await subscribeNewUser(username, ["door/#"])).endAsync();
    const connection = await amqp.connect({ hostname: "127.0.0.1", port: amqpPort, username: "ada", password: "key" });
    const channel = await connection.createChannel();
    await channel.bindQueue(`mqtt-subscription-${username}qos1`, "amq.topic", "door.a~b", { option: 1 });
    await connection.close();
  }

  test("a binding that RabbitMQ cannot list locks nobody out, and saves no other", async () => {
    await (await subscribeNewUser("neighbour", ["pay/#"])).endAsync();
    await leaveUnlistableSession("til~de");
    assert.equal((await manage("GET", "exchanges/%2F/amq.topic/bindings/source")).status, 500);
    await site.twinlog("put mqtt_policies subject=user:neighbour subscribe=last");
    await unbound("neighbour", "pay.#");
    assert.deepEqual(await receivedBy("til~de", ["door/a~b"]), ["door/a~b 7", "last 7"]);
    await manage("DELETE", "queues/%2F/mqtt-subscription-til~deqos1");
  });

  test("nor is it resumed if it may be forbidden", async () => {
    await leaveUnlistableSession("hidden");
    await (await site.connect(port, "to-hidden")).publishAsync("last", "kept", { qos: 1 });
    await site.twinlog("put mqtt_policies subject=user:hidden subscribe=last");
    await assert.rejects(site.connect(port, "hidden", { username: "hidden", clean: false }), { code: 4 });
    await manage("DELETE", "queues/%2F/mqtt-subscription-hiddenqos1");
    await site.connect(port, "hidden", { username: "hidden", clean: false });
  });

  test("but it ends if it has no messages, and its device begins another", async () => {
    await leaveUnlistableSession("drained");
    await site.twinlog("put mqtt_policies subject=user:drained subscribe=last");
    await assert.rejects(site.connect(port, "drained", { username: "bob", clean: false }), { code: 4 });
    assert.equal((await manage("GET", "queues/%2F/mqtt-subscription-drainedqos1?disable_stats=true")).status, 200);
    const device = await site.connect(port, "drained", { username: "drained", clean: false });
    assert.equal(device.hadSession, false);
    await device.subscribeAsync("last", { qos: 1 });
    await device.endAsync();
    assert.deepEqual(await receivedBy("drained", ["door/a~b"]), ["last 7"]);
  });

  test("nor does its own session lock its device out after a loss", { todo: "a known bug" }, async (t) => {
    await leaveUnlistableSession("stuck");
    t.after(() => manage("DELETE", "queues/%2F/mqtt-subscription-stuckqos1"));
    await site.twinlog("put mqtt_policies subject=user:stuck subscribe=last");
    assert.deepEqual(await receivedBy("stuck", ["door/a~b"]), ["last 7"]);
  });

  test("a session on a node that is down stays its user's", async (t) => {
    await site.twinlog("users import - --format artemis", "shaded-rival=key\n");
    await site.twinlog("put mqtt_policies subject=user:shaded-rival subscribe=last,pay/#");
    await (await subscribeNewUser("shaded", ["pay/#"])).endAsync();
    let [isDown, lists] = [true, 0];
    await agent.stop();
    // As a cluster of 3.10 answers.
    await startAgentWithRelay(
      t,
      (path) => path,
      (path) => {
        if (!isDown) return undefined;
        if (path.startsWith("/api/nodes")) return [200, '[{"running":false},{"running":true}]'];
        if (path.endsWith("/amq.topic/bindings/source")) lists++;
        if (path.endsWith("/bindings/source")) return [200, "[]"];
        if (path.includes("subscription-shadedqos1")) return path.includes("bindings") ? [200, "[]"] : [404, ""];
      },
    );
    await assert.rejects(site.connect(port, "shaded", { username: "shaded-rival", clean: false }), { code: 4 });
    await site.connect(port, "unshaded", { username: "shaded-rival" });
    const witness = await site.connect(port, "shaded-witness", { username: "shaded" });
    const earlier = lists;
    await site.twinlog("put mqtt_policies subject=user:shaded subscribe=last");
    await until(() => !witness.connected && lists > earlier);
    isDown = false;
    await t.test("and queues nothing that was forbidden meanwhile", { todo: "a known bug" }, async () =>
      assert.deepEqual(await receivedBy("shaded", ["pay/x"]), ["last 7"]),
    );
  });

  test("a session on a node that is starting stays its user's", async (t) => {
    await site.twinlog("users add dawn-rival", "key");
    await site.twinlog("put mqtt_policies subject=user:dawn-rival subscribe=last,pay/#");
    await (await subscribeNewUser("dawn", ["pay/#"])).endAsync();
    await agent.stop();
    await startAgentWithRelay(
      t,
      (path) => path,
      (path) => {
        if (path.startsWith("/api/vhosts/")) return [200, '{"cluster_state":{"a@x":"running","b@x":"stopped"}}'];
        if (path.includes("subscription-dawnqos1")) return path.includes("bindings") ? [200, "[]"] : [404, ""];
      },
    );
    await assert.rejects(site.connect(port, "dawn", { username: "dawn-rival", clean: false }), { code: 4 });
    await site.connect(port, "dawn-unused", { username: "dawn-rival" });
    await t.test("also if a restore has just lost the ID's record", { todo: "a known bug" }, async () => {
      await site.twinlog("delete mqtt_last_users client=dawn vhost=/");
      assert.equal(await (await ask("user?username=dawn-rival&password=key&client_id=dawn")).text(), "deny");
    });
  });

  test("an heir gets a session on a node that runs while another is down", async (t) => {
    await site.twinlog("users add bequest", "key");
    assert.ok((await manage("PUT", "queues/%2F/mqtt-subscription-bequestqos1", { durable: true })).ok);
    await agent.stop();
    await site.twinlog("sessions assign --user bequest --prefix bequest");
    await startAgentWithRelay(
      t,
      (path) => path,
      (path) => (path.startsWith("/api/nodes") ? [200, '[{"running":false},{"running":true}]'] : undefined),
    );
    const record = () => site.twinlog("get mqtt_last_users client=bequest vhost=/ --json").catch(() => "");
    await until(async () => (await record()).includes('"user":""'));
    const logIn = async (/** @type {string} */ user) =>
      (await ask(`user?username=${user}&password=key&client_id=bequest`)).text();
    assert.deepEqual([await logIn("ada"), await logIn("bequest")], ["deny", "allow"]);
  });

  test("a clean session is not judged by the user that has its ID on another RabbitMQ", async () => {
    await site.twinlog("users import - --format artemis", "here=key\nthere=key\n");
    await site.twinlog("put mqtt_policies subject=user:there subscribe=alarms/#");
    const device = await site.connect(port, "monitor", { username: "here" });
    await device.subscribeAsync("alarms/#", { qos: 1 });
    await site.twinlog("update mqtt_last_users client=monitor vhost=/ user=there");
    await site.twinlog("put mqtt_policies subject=user:there subscribe=last");
    // Each of these needs a sweep, and the second begins after the first has ended.
    for (const username of ["swept-1", "swept-2"]) {
      await (await subscribeNewUser(username, ["pay/#"])).endAsync();
      await site.twinlog(`put mqtt_policies subject=user:${username} subscribe=last`);
      await unbound(username, "pay.#");
    }
    assert.match(await (await manage("GET", "queues/%2F/mqtt-subscription-monitorqos1/bindings")).text(), /alarms/);
    assert.ok(device.connected);
  });

  test("a session's new user gets only the subscriptions that it may have", async () => {
    await site.twinlog("users add taker --client-ids taker", "key");
    await site.twinlog("put mqtt_policies subject=user:taker subscribe=last,news/#");
    const former = await site.connect(port, "taker", { clean: false });
    await former.subscribeAsync(["pay/#", "news/#", "last"], { qos: 1 });
    await former.endAsync();
    await (await site.connect(port, "taker", { username: "taker", clean: false })).endAsync();
    assert.deepEqual(await receivedBy("taker", ["pay/x", "news/x"]), ["news/x 7", "last 7"]);
    await assert.rejects(site.connect(port, "taker", { clean: false }), { code: 4 });
  });

  test("a device cannot keep a subscription by repeating it until it is closed", async () => {
    const device = await subscribeNewUser("eager", ["pay/#"]);
    const repeats = setInterval(() => device.unsubscribe("pay/#").subscribe("pay/#", { qos: 1 }), 10);
    await site.twinlog("put mqtt_policies subject=user:eager subscribe=last");
    await until(() => !device.connected).finally(() => clearInterval(repeats));
    const path = "bindings/%2F/e/amq.topic/q/mqtt-subscription-eagerqos1";
    await until(async () => !(await (await manage("GET", path)).text()).includes("pay.#"));
  });

  test("a new role closes its user's connections only if it takes something away", async () => {
    await site.twinlog("put mqtt_policies subject=role:barred denySubscribe=%c/#");
    await site.twinlog("put mqtt_policies subject=role:confined subscribe=news/#");
    await awaitAnotherClosing("before-roles");
    const roles = ["barred", "confined", "plain"];
    const devices = await Promise.all(roles.map((role) => connectNewUser(`gets-${role}`)));
    await Promise.all(roles.map((role) => site.twinlog(`users change gets-${role} --roles pumps,${role}`)));
    await until(() => !devices[0].connected && !devices[1].connected);
    await awaitAnotherClosing("after-roles");
    assert.ok(devices[2].connected);
  });

  test("a shorter name ends the subscriptions that now lie within it", async () => {
    await Promise.all([site.twinlog("users add zoe.b", "key"), site.twinlog("users add eu --tenant co.eu", "key")]);
    for (const [username, own] of Object.entries({ "zoe.b": "zoe.b/#", eu: "co.eu/#" })) {
      await site.twinlog(`put mqtt_policies subject=user:${username} subscribe=${own}`);
      const device = await site.connect(port, username, { username, clean: false });
      await device.subscribeAsync(own, { qos: 1 });
      await site.twinlog(username === "eu" ? "users add head --tenant co" : "users add zoe", "key");
      await until(() => !device.connected);
      await agent.printed(`The subscription of "${username}" to "${own.replace("/", ".")}" has ended`);
    }
  });

  for (const moment of ["down", "back"]) {
    test(`a shorter name closes a publisher from before a restart, if it comes while the agent is ${moment}`, async () => {
      const owners = [
        [`${moment}.b`, "%u/#", "none", `${moment}.b/x`],
        [`${moment}-eu`, "%t/#", `${moment}-co.eu`, `${moment}-co.eu/x`],
        [`${moment}.c`, "news/#", `${moment}-co.us`, "news/x"],
        [`${moment}-free.b`, "%u/#", "none", `${moment}-free.b/x`],
      ];
      const devices = [];
      for (const [username, rule, tenant] of owners) {
        await site.twinlog(`users add ${username} --tenant ${tenant}`, "key");
        await site.twinlog(`put mqtt_policies subject=user:${username} publish=${rule}`);
      }
      await awaitAnotherClosing(`before-${moment}`);
      for (const [username, , , topic] of owners) {
        const device = await site.connect(port, `p${devices.length}-${moment}`, { username });
        await device.publishAsync(topic, "7", { qos: 1 });
        devices.push(device);
      }
      const [byUser, byTenant, ...bystanders] = devices;
      await agent.stop();
      if (moment === "back") await startAgent().then(() => awaitAnotherClosing("once-back"));
      await site.twinlog(`users add ${moment} --tenant ${moment}-co`, "key");
      if (moment === "down") await startAgent();
      await until(() => !byUser.connected && !byTenant.connected);
      await awaitAnotherClosing(`after-${moment}`);
      assert.ok(bystanders.every((device) => device.connected));
    });
  }

  test("confining a user to every topic keeps it connected", async () => {
    const device = await connectNewUser("harmless");
    await site.twinlog("put mqtt_policies subject=user:harmless publish=# subscribe=#");
    await awaitAnotherClosing("after-harmless");
    assert.ok(device.connected);
  });

  test("the first question after a shorter name was added knows of it", async () => {
    await site.twinlog("users add fay.b", "key");
    await site.twinlog("put mqtt_policies subject=user:fay.b subscribe=%u/#");
    assert.equal(await askToBind("fay.b", "fay.b.#"), "allow");
    await site.twinlog("users add fay", "key");
    await site.connect(port, "f1", { username: "fay" });
    assert.equal(await askToBind("fay.b", "fay.b.#"), "deny");
  });

  test("a first wildcard is refused if it would bind a $ topic of others", async () => {
    await site.twinlog("users import - --format artemis", "gus=key\nops=key\n");
    await site.twinlog("put mqtt_policies subject=user:gus subscribe=+/status,+/level");
    assert.equal(await askToBind("gus", "*.status"), "allow");
    await site.twinlog("put mqtt_policies subject=user:ops publish=$ops/status subscribe=#,$ops/#");
    await until(async () => (await askToBind("gus", "*.status")) === "deny");
    assert.equal(await askToBind("gus", "pump.status"), "allow");
    assert.equal(await askToBind("wide", "#"), "deny");
    assert.equal(await askToBind("ops", "#"), "allow");
    const queue = "resource?username=wide&resource=queue&permission=read&name=";
    assert.equal(await (await ask(`${queue}mqtt-subscription-o1qos1`)).text(), "deny");
    assert.equal(await (await ask(`${queue}invoices`)).text(), "deny");
  });

  /** @type {(user: string, key: string, headers?: object) => Promise<Response>} */
  const publishByAmqp = (user, key, headers = {}) => {
    const message = { routing_key: key, properties: { headers }, payload: "7", payload_encoding: "string" };
    return manage("POST", "exchanges/%2F/amq.topic/publish", message, user);
  };

  /** The keys of what a user gets from a queue. @type {(queue: string, user?: string) => Promise<string[]>} */
  async function takeFrom(queue, user = "wide") {
    const wish = { count: 10, ackmode: "ack_requeue_false", encoding: "auto" };
    const answer = await manage("POST", `queues/%2F/${queue}/get`, wish, user);
    const messages = /** @type {{ routing_key: string }[]} */ (answer.ok ? await answer.json() : []);
    return messages.map((message) => message.routing_key);
  }

  test("a user with # cannot read a queue that gets a $ topic of others", async () => {
    await site.twinlog("users change wide --roles management");
    await manage("PUT", "exchanges/%2F/relay", { type: "fanout" });
    for (const queue of ["direct", "relayed", "plain"]) await manage("PUT", `queues/%2F/${queue}`, { durable: true });
    const bindings = { "q/direct": "$ops.#", "e/relay": "*.status", "q/plain": "pump.#" };
    for (const [target, key] of Object.entries(bindings)) {
      await manage("POST", `bindings/%2F/e/amq.topic/${target}`, { routing_key: key });
    }
    await manage("POST", "bindings/%2F/e/relay/q/relayed", {});
    for (const key of ["$ops.status", "pump.level"]) assert.ok((await publishByAmqp("operator", key)).ok);
    const taken = [await takeFrom("direct"), await takeFrom("relayed"), await takeFrom("plain")];
    assert.deepEqual(taken, [[], [], []]);
    assert.deepEqual(await takeFrom("plain", "operator"), ["pump.level"]);
  });

  test("nor one that has got such a topic before", async () => {
    await manage("DELETE", "exchanges/%2F/relay");
    assert.deepEqual(await takeFrom("relayed"), []);
  });

  test("nor publish to one by the header CC", async () => {
    const device = await site.connect(port, "o2", { username: "ops" });
    await device.subscribeAsync(["$ops/#", "after-cc"], { qos: 1 });
    await publishByAmqp("wide", "harmless", { CC: ["$ops.status"] });
    await publishByAmqp("operator", "after-cc");
    await until(() => device.received.includes("after-cc 7"));
    assert.deepEqual(device.received, ["after-cc 7"]);
  });

  test("nor through an exchange of its own", async () => {
    await manage("PUT", "exchanges/%2F/detour", { type: "fanout" });
    await manage("POST", "bindings/%2F/e/detour/e/amq.topic", {});
    const message = { routing_key: "$ops.status", properties: {}, payload: "7", payload_encoding: "string" };
    assert.equal((await manage("POST", "exchanges/%2F/detour/publish", message, "wide")).ok, false);
  });

  test("a user that is not confined cannot wait at an unnamed $ topic for one with #", async () => {
    assert.equal(await askToBind("ada", "$unnamed.#"), "deny");
    assert.equal(await askToBind("ada", "$ops.status"), "allow");
  });

  /** Gives a new user every topic so far, and has it consume the queue of its name. @param {string} username */
  async function consumeAs(username) {
    await site.twinlog(`users add ${username} --roles management`, "key");
    await site.twinlog(`put mqtt_policies subject=user:${username} publish=#,$ops/# subscribe=#,$ops/#`);
    const connection = await amqp.connect({ hostname: "127.0.0.1", port: amqpPort, username, password: "key" });
    const consumer = { isOpen: true, keys: /** @type {string[]} */ ([]) };
    connection.on("error", () => {}).on("close", () => (consumer.isOpen = false));
    const channel = await connection.createChannel();
    await channel.assertQueue(username);
    await channel.consume(username, (message) => consumer.keys.push(message?.fields.routingKey ?? ""), { noAck: true });
    await manage("POST", `bindings/%2F/e/amq.topic/q/${username}`, { routing_key: "#" });
    await publishByAmqp(username, "$ops.status");
    await until(() => consumer.keys.length > 0);
    return consumer;
  }

  test("a consumer with every $ topic is closed before a new one is used, whose messages outlast its permission", async () => {
    const consumer = await consumeAs("app");
    await site.twinlog("users add auditor", "key");
    await site.twinlog("put mqtt_policies subject=user:auditor publish=$audit/#");
    await (await site.connect(port, "a1", { username: "auditor" })).publishAsync("$audit/x", "7", { qos: 1 });
    await until(() => !consumer.isOpen || consumer.keys.length > 1);
    assert.deepEqual(consumer.keys, ["$ops.status"]);

    await site.twinlog("delete mqtt_policies subject=user:auditor");
    await manage("DELETE", "bindings/%2F/e/amq.topic/q/app/%2523");
    await until(async () => (await askToBind("app", "#")) === "allow");
    assert.deepEqual(await takeFrom("app", "app"), []);
    assert.deepEqual(await takeFrom("app", "operator"), ["$audit.x"]);
    await manage("DELETE", "bindings/%2F/e/amq.match/e/amq.match/%2524audit");
  });

  test("it is also closed for a permission that came while the agent was down", async () => {
    await site.twinlog("users add checker", "key");
    const consumer = await consumeAs("early-app");
    await awaitAnotherClosing("before-audit");
    assert.ok(consumer.isOpen);
    await agent.stop();
    await site.twinlog("put mqtt_policies subject=user:checker publish=$audit/#");
    await startAgent();
    await (await site.connect(port, "a2", { username: "checker" })).publishAsync("$audit/x", "7", { qos: 1 });
    await until(() => !consumer.isOpen || consumer.keys.length > 1);
    assert.deepEqual(consumer.keys, ["$ops.status"]);
    for (const user of ["checker", "app", "early-app"]) await site.twinlog(`delete mqtt_policies subject=user:${user}`);
  });

  test("a wildcard gets no $ topic that no permission names", async () => {
    await site.twinlog("delete mqtt_policies subject=user:ops");
    await until(async () => (await askToBind("gus", "*.level")) === "allow");
    const device = await site.connect(port, "g1", { username: "gus" });
    await device.subscribeAsync("+/level", { qos: 1 });
    const sender = await site.connect(port, "g2");
    let isAcknowledged = false;
    sender.publish("$new/level", "7", { qos: 1 }, (error) => (isAcknowledged = !error));
    await until(() => isAcknowledged || !sender.connected);
    await (await site.connect(port, "g3")).publishAsync("tank/level", "7", { qos: 1 });
    await until(() => device.received.includes("tank/level 7"));
    assert.deepEqual(device.received, ["tank/level 7"]);
  });

  test("nor one that a permission names only after it was bound", async () => {
    const device = await subscribeNewUser("early", ["+/depth"]);
    await site.twinlog("users add brief", "key");
    await site.twinlog("put mqtt_policies subject=user:brief subscribe=+/depth");
    const clean = await site.connect(port, "brief", { username: "brief" });
    await clean.subscribeAsync("+/depth", { qos: 1 });
    await site.twinlog("put mqtt_policies subject=user:ops publish=$late/#");
    await (await site.connect(port, "o1", { username: "ops" })).publishAsync("$late/depth", "7", { qos: 1 });
    await until(() => !device.connected && !clean.connected);
    assert.deepEqual([device.received, clean.received, await receivedBy("early", [])], [[], [], ["last 7"]]);
  });

  test("nor one whose permission has gone and come back", async () => {
    await site.twinlog("put mqtt_policies subject=user:ops publish=none");
    await until(async () => (await askToBind("brief", "*.depth")) === "allow");
    const device = await site.connect(port, "brief", { username: "brief" });
    await device.subscribeAsync("+/depth", { qos: 1 });
    const sender = await site.connect(port, "o1", { username: "ops" });
    const granting = site.twinlog("put mqtt_policies subject=user:ops publish=none,$late/#");
    const question = "topic?username=ops&name=amq.topic&permission=write&routing_key=%24late.depth";
    await until(async () => (await (await ask(question)).text()) === "allow");
    await Promise.all([sender.publishAsync("$late/depth", "7", { qos: 1 }), granting]);
    await until(() => !device.connected);
    assert.deepEqual(device.received, []);
  });

  for (const moment of ["up", "down"]) {
    test(`nor by a wildcard that it binds again, if the permission came while the agent was ${moment}`, async () => {
      const [username, filter] = [`renews-${moment}`, `+/${moment}`];
      await site.twinlog(`users add ${username}`, "key");
      await site.twinlog(`put mqtt_policies subject=user:${username} subscribe=${filter}`);
      await site.twinlog("put mqtt_policies subject=user:ops publish=none");
      await until(async () => (await askToBind(username, `*.${moment}`)) === "allow");
      await awaitAnotherClosing(`before-renewal-${moment}`);
      const device = await site.connect(port, username, { username });
      await device.subscribeAsync(filter, { qos: 1 });
      await device.unsubscribeAsync(filter);
      if (moment === "down") await agent.stop();
      await site.twinlog(`put mqtt_policies subject=user:ops publish=$renewed/${moment}`);
      if (moment === "down") await startAgent();
      await until(() => !device.connected);
    });
  }

  test("the records of client IDs outlast the last step of an upgrade", async () => {
    await leaveSession("kept");
    await site.twinlog("brokers finish-upgrade");
    await assert.rejects(site.connect(port, "kept", { username: "peer", clean: false }), { code: 4 });
    assert.ok((await site.connect(port, "kept", { clean: false })).hadSession);
    await site.connect(port, "new-after-upgrade");
  });

  test("no connection is kept alive for RabbitMQ to queue questions on", async () => {
    assert.equal((await ask("vhost?username=ada")).headers.get("connection"), "close");
  });

  test("a device whose user and tenant have dots publishes in an outage", async () => {
    await site.twinlog("users add j.doe --tenant doe.org --roles old", "key");
    await site.twinlog("put mqtt_policies subject=user:j.doe publish=%t/%u/#");
    const device = await site.connect(port, "j1", { username: "j.doe" });
    await site.twinlog("users add k.doe --tenant doe.org --roles old", "key");
    await site.connect(port, "k1", { username: "k.doe" });
    for (const [username, roles] of Object.entries({ "j.doe": "old,new", "k.doe": "new" })) {
      await site.twinlog(`users change ${username} --roles ${roles}`);
      // This has the agent read the change, and no more.
      await assert.rejects(site.connect(port, "j2", { username, password: "wrong" }), { code: 4 });
    }
    await site.cluster("down");
    assert.equal(await askToBind("k.doe", "x"), "allow");
    let isAcknowledged = false;
    device.publish("doe.org/j.doe/x", "yes", { qos: 1 }, (error) => (isAcknowledged = !error));
    await until(() => isAcknowledged || !device.connected);
    assert.ok(isAcknowledged);
  });
});
