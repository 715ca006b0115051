import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { freePort, Site, until } from "./harness.js";

/** Debian's /usr/sbin/rabbitmq-server would change to the system's user and folders. */
const server = process.env.RABBITMQ_SERVER ?? "/usr/lib/rabbitmq/bin/rabbitmq-server";

describe("RabbitMQ with the agent as its back end", { timeout: 600_000 }, () => {
  const site = new Site();
  let port = 0;
  let agentPort = 0;

  async function startRabbitMq() {
    const settings = [
      "listeners.tcp = none",
      `mqtt.listeners.tcp.1 = 127.0.0.1:${port}`,
      "mqtt.allow_anonymous = false",
      "auth_backends.1 = http",
      "auth_http.http_method = post",
      ...["user", "vhost", "resource", "topic"].map(
        (what) => `auth_http.${what}_path = http://127.0.0.1:${agentPort}/auth/${what}`,
      ),
    ];
    writeFileSync(join(site.folder, "rabbitmq.conf"), settings.join("\n") + "\n");
    writeFileSync(join(site.folder, "plugins"), "[rabbitmq_mqtt,rabbitmq_auth_backend_http].");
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
    agentPort = await freePort();
    const startTwinlog = async () => {
      await site.up(1);
      await site.startAgent("rabbit", "--http", `127.0.0.1:${agentPort}`);
      await site.twinlog("users import - --format artemis --encoding UTF-8", "ada=key\nbob=key\ncat=pä s+;%&\n");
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

  test("a client ID passes only to a user with a pattern for it, or with the topics of the last one", async () => {
    await leaveSession("pump");
    await assert.rejects(site.connect(port, "pump", { username: "bob", clean: false }), { code: 4 });
    const device = await site.connect(port, "pump", { clean: false });
    await device.subscribeAsync("orders/pump", { qos: 1 });
    await until(() => device.received.includes("orders/pump queued"));

    await site.twinlog("users import - --format artemis", "peer=key\nheir=key\n");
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

  test(
    "a session whose ID has no record is kept from other users",
    { todo: "journal/bugs/an-unrecorded-rabbitmq-session-is-open-to-others.md" },
    async () => {
      await leaveSession("valve");
      await site.twinlog("delete mqtt_last_users client=valve vhost=/");
      await assert.rejects(site.connect(port, "valve", { username: "bob", clean: false }), { code: 4 });
    },
  );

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
    assert.equal(await (await ask(`${queue}invoices`)).text(), "allow");
  });

  test(
    "a wildcard gets no $ topic that no permission named when it was bound",
    { todo: "journal/bugs/rabbitmq-wildcards-get-unnamed-dollar-topics.md" },
    async () => {
      await site.twinlog("delete mqtt_policies subject=user:ops");
      await until(async () => (await askToBind("gus", "*.level")) === "allow");
      const device = await site.connect(port, "g1", { username: "gus" });
      await device.subscribeAsync("+/level", { qos: 1 });
      const sender = await site.connect(port, "g2");
      for (const topic of ["$new/level", "tank/level"]) await sender.publishAsync(topic, "7", { qos: 1 });
      await until(() => device.received.includes("tank/level 7"));
      assert.deepEqual(device.received, ["tank/level 7"]);
    },
  );

  test("no connection is kept alive for RabbitMQ to queue questions on", async () => {
    assert.equal((await ask("vhost?username=ada")).headers.get("connection"), "close");
  });

  test("a device whose user and tenant have dots publishes in an outage", async () => {
    await site.twinlog("users add j.doe --tenant doe.org --roles old", "key");
    await site.twinlog("put mqtt_policies subject=user:j.doe publish=%t/%u/#");
    const device = await site.connect(port, "j1", { username: "j.doe" });
    await site.twinlog("users change j.doe --roles new");
    // This has the agent read the change, and no more.
    await assert.rejects(site.connect(port, "j2", { username: "j.doe", password: "wrong" }), { code: 4 });
    await site.cluster("down");
    let isAcknowledged = false;
    device.publish("doe.org/j.doe/x", "yes", { qos: 1 }, (error) => (isAcknowledged = !error));
    await until(() => isAcknowledged || !device.connected);
    assert.ok(isAcknowledged);
  });
});
