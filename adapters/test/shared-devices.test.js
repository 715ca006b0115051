import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createConnection } from "node:net";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import mqttPacket from "mqtt-packet";
import { freePort, home, Site, until } from "./harness.js";

describe("Aedes, Artemis and the Python example on one cluster", { timeout: 900_000 }, () => {
  const site = new Site();
  let [aedes, artemis, python, metrics] = [0, 0, 0, 0];
  /** @type {import("./harness.js").Program[]} */
  let agents;
  const startAgents = async () =>
    (agents = await Promise.all([
      site.startAgent("aedes", "--metrics", `127.0.0.1:${metrics}`),
      site.startAgent("python"),
    ]));

  before(async () => {
    await site.up(3);
    const passwords = join(site.folder, "passwords");
    execFileSync("mosquitto_passwd", ["-c", "-b", passwords, "ada", "key"]);
    for (const user of ["bob", "cat", "dan"]) execFileSync("mosquitto_passwd", ["-b", passwords, user, "key"]);
    await site.twinlog("users import passwords --format mosquitto --roles devices");
    [aedes, artemis, python, metrics] = await Promise.all([freePort(), freePort(), freePort(), freePort()]);
    await Promise.all([
      startAgents(),
      site
        .start([
          join(import.meta.dirname, "../aedes/src/main.js"),
          "--socket",
          site.socketOf("aedes"),
          "--port",
          `${aedes}`,
        ])
        .printed("listening"),
      site
        .start([join(home, "examples/artemis/run"), "artemis", `${artemis}`])
        .printed("Artemis is listening")
        .then((broker) => broker.printed("Twinlog admits")),
    ]);
    await site
      .start([join(home, "examples/agent/broker.py"), site.socketOf("python"), `${python}`])
      .printed("listening");
    // A broker refuses new client IDs until the others that have just joined can say which sessions they have.
    for (const port of [aedes, artemis]) {
      await until(async () => {
        const probe = await site.connect(port, `probe-${port}`).catch(() => null);
        await probe?.endAsync();
        return probe !== null;
      });
    }
  });

  after(() => site.close());

  /** @param {string} clientId */
  async function connectToPython(clientId) {
    const device = { socket: createConnection(python, "127.0.0.1"), heard: "" };
    device.socket.on("data", (text) => (device.heard += text)).on("error", () => {});
    device.socket.write(`${clientId} ada key\n`);
    await until(() => device.heard);
    assert.equal(device.heard, "welcome\n");
    return device;
  }

  test("a device moves between the brokers", async (t) => {
    let device = await site.connect(artemis, "mover");
    const lags = [];
    for (let move = 0; move < 20; move++) {
      const closedAt = new Promise((resolve) => device.once("close", () => resolve(performance.now())));
      device = await site.connect(move % 2 ? artemis : aedes, "mover");
      lags.push(Math.round(-performance.now() + (await closedAt)));
    }
    t.diagnostic(`ms from the winner's CONNACK to the loser's close: ${lags}`);
    assert.deepEqual(await site.brokersOf("mover"), ["artemis"]);
    const last = await connectToPython("mover");
    await until(() => !device.connected);
    await site.connect(aedes, "mover");
    await until(() => last.heard.endsWith("goodbye: displaced\n"));
  });

  test("of many connections with one ID, one is left and works", async () => {
    const tries = await Promise.allSettled(Array.from({ length: 30 }, () => site.connect(aedes, "twin")));
    const left = () =>
      tries.flatMap((each) => (each.status === "fulfilled" && each.value.connected ? [each.value] : []));
    await until(() => left().length === 1);
    assert.deepEqual(await site.brokersOf("twin"), ["aedes"]);
    await left()[0].subscribeAsync("twin");
    await left()[0].publishAsync("twin", "alive");
    await until(() => left()[0].received.includes("twin alive"));
  });

  test("a refused client is told why, and displaces nobody", async () => {
    const device = await site.connect(aedes, "held");
    await assert.rejects(site.connect(aedes, "held", { password: "wrong" }), { code: 4 });
    await assert.rejects(site.connect(aedes, "held", { username: undefined, password: undefined }), { code: 4 });
    await assert.rejects(site.connect(aedes, "held", { username: "bob" }), { code: 2 });
    await device.publishAsync("held", "still here", { qos: 1 });
    await device.endAsync();
    await until(async () => (await site.brokersOf("held")).length === 0);
  });

  test("bcrypt and Argon2 hashes log in on both brokers", async () => {
    await site.twinlog(
      "users import - --format emqx --roles devices",
      "user_id,password_hash\nbcrypt,$2b$05$abcdefghijklmnopqrstuuqh.7pSbhtrFcMxHXh4Co9saE56ofhNm\n",
    );
    await site.twinlog(
      "users import - --format mosquitto --roles devices",
      "argon:$argon2id$v=19$m=4096,t=1,p=1$MDEyMzQ1Njc4OWFiY2RlZg$YruCQrJTRlq67cdaFnqef5fy9vEXBiMLd0nTs7GOA+X7SaJlpWGHaUE6vIFgKaK0BtWmF0xSKFfyfdzmT4xyug\n",
    );
    for (const username of ["bcrypt", "argon"]) {
      for (const port of [aedes, artemis]) {
        await site.connect(port, username, { username });
        await assert.rejects(site.connect(port, username, { username, password: "wrong" }), { code: 4 });
      }
    }
  });

  test("a kick closes a device, and so does disabling its user, which also drops its will", async () => {
    const watcher = await site.connect(aedes, "watcher");
    await watcher.subscribeAsync("wills");
    const disabled = await site.connect(aedes, "disabled", {
      username: "cat",
      will: { topic: "wills", payload: "cat" },
    });
    const kicked = await site.connect(aedes, "kicked", { will: { topic: "wills", payload: "ada" } });
    await site.twinlog("users disable cat");
    await until(() => !disabled.connected);
    await site.twinlog("devices kick kicked");
    await until(() => !kicked.connected && watcher.received.length > 0);
    assert.deepEqual(watcher.received, ["wills ada"]);
  });

  test("new permissions reach a connected device", async () => {
    const device = await site.connect(aedes, "d1", { username: "dan" });
    const sender = await site.connect(aedes, "sender");
    await device.subscribeAsync(["news", "own/d1"]);
    await site.twinlog("put mqtt_policies subject=user:dan publish=own/%c subscribe=own/%c");
    await until(() =>
      device.subscribeAsync("probe").then(
        () => false,
        () => true,
      ),
    );
    await sender.publishAsync("news", "secret", { qos: 1 });
    await sender.publishAsync("own/d1", "hello", { qos: 1 });
    await until(() => device.received.length > 0);
    await device.publishAsync("own/d2", "forbidden");
    await until(() => !device.connected);
    assert.deepEqual(device.received, ["own/d1 hello"]);
    await assert.rejects(site.connect(aedes, "d1", { username: "dan", will: { topic: "news", payload: "" } }), {
      code: 5,
    });
  });

  /** @param {string} clientId */
  const show = async (clientId) => JSON.parse(await site.twinlog(`devices show ${clientId} --json`));

  /** @type {(clientId: string, kind: string, reason: string, broker: string) => Promise<void>} */
  async function untilShown(clientId, kind, reason, broker) {
    let shown = /** @type {any} */ (null);
    await until(
      async () => (shown = (await show(clientId))[kind])?.reason === reason && shown.broker === broker,
      () => `${clientId} has no ${reason} on ${broker}, but ${JSON.stringify(shown)}`,
    );
  }

  for (const broker of ["aedes", "artemis"]) {
    test(`an operator sees why ${broker} refused or lost a device`, async () => {
      const port = broker === "aedes" ? aedes : artemis;
      const user = `eve-${broker}`;
      await site.twinlog(`users add ${user} --roles devices`, "key");
      await site.twinlog(`permissions deny secret --user ${user}`);
      /** @type {(clientId: string, options?: import("mqtt").IClientOptions) => ReturnType<Site["connect"]>} */
      const connect = (clientId, options) => site.connect(port, clientId, { username: user, ...options });
      /** @type {[string, string, (clientId: string) => Promise<unknown>][]} */
      const ways = [
        ["lastRefusal", "wrong_password", (id) => assert.rejects(connect(id, { password: "wrong" }))],
        ["lastRefusal", "unknown_user", (id) => assert.rejects(connect(id, { username: "nobody" }))],
        ["lastRefusal", "id_in_use", (id) => site.connect(port, id).then(() => assert.rejects(connect(id)))],
        ["lastDisconnection", "left", async (id) => (await connect(id)).endAsync()],
        ["lastDisconnection", "closed", async (id) => (await connect(id)).stream.destroy()],
        ["lastDisconnection", "displaced", (id) => connect(id).then(() => connect(id))],
        ["lastDisconnection", "kicked", (id) => connect(id).then(() => site.twinlog(`devices kick ${id}`))],
        ["lastDisconnection", "forbidden_topic", async (id) => (await connect(id)).publish("secret", "")],
        [
          "lastDisconnection",
          "keep_alive",
          async (clientId) =>
            createConnection(port, "127.0.0.1")
              .on("error", () => {})
              .resume()
              .write(
                mqttPacket.generate({
                  cmd: "connect",
                  clientId,
                  username: user,
                  password: Buffer.from("key"),
                  keepalive: 1,
                }),
              ),
        ],
      ];
      for (const [kind, reason, cause] of ways) {
        await cause(`${broker}-${reason}`);
        await untilShown(`${broker}-${reason}`, kind, reason, broker);
      }
      await site.twinlog(`users disable ${user}`);
      await untilShown(`${broker}-displaced`, "lastDisconnection", "user_disabled", broker);
    });
  }

  test("the agent counts them by reason", async () => {
    const text = await (await fetch(`http://127.0.0.1:${metrics}/metrics`)).text();
    assert.match(text, /^twinlog_agent_refusals_total{reason="wrong_password"} [1-9]/m);
    assert.match(text, /^twinlog_agent_refusals_total{reason="limit"} 0/m);
    assert.match(text, /^twinlog_agent_disconnections_total{reason="keep_alive"} 1/m);
    assert.match(text, /^twinlog_agent_admissions_total [1-9]\d/m);
    assert.match(text, /^twinlog_agent_ready 1/m);
  });

  test("a ban closes a device and keeps it from both brokers, through a failover and a reset", async () => {
    const device = await site.connect(artemis, "barred");
    await site.twinlog("devices ban barred --reason stolen");
    await until(() => !device.connected);
    await untilShown("barred", "lastDisconnection", "banned", "artemis");
    for (const fault of ["kill lock-manager", "kill all"]) {
      await site.cluster(fault);
      await site.cluster("up");
      await assert.rejects(site.connectPatiently(artemis, "barred", { protocolVersion: 4 }), { code: 5 });
      await assert.rejects(site.connectPatiently(aedes, "barred"), { code: 5 });
      await untilShown("barred", "lastRefusal", "banned", "aedes");
    }
    await assert.rejects(site.connect(artemis, "barred", { protocolVersion: 5 }), { code: 0x8a });
    await untilShown("barred", "lastDisconnection", "banned", "artemis");
    await site.twinlog("devices ban barred --for 1s");
    await until(() => site.connect(aedes, "barred").catch(() => null));
  });

  test("a clean start on Artemis ends the session that Aedes has stored", async () => {
    const resumes = async () => {
      const device = await site.connect(aedes, "keeper", { clean: false });
      await device.subscribeAsync("kept", { qos: 1 });
      await device.endAsync();
      return device.hadSession;
    };
    assert.deepEqual([await resumes(), await resumes()], [false, true]);
    await (await site.connect(artemis, "keeper")).endAsync();
    assert.deepEqual([await resumes(), await resumes()], [false, true]);
  });

  test("a device that was kicked or moved while its agent was down is closed when that is back", async () => {
    const [moved, stolen, other] = await Promise.all(["moved", "stolen", "other"].map((id) => site.connect(aedes, id)));
    await Promise.all(agents.map((agent) => agent.stop()));
    const successor = await site.connect(artemis, "moved");
    await until(async () => (await site.brokersOf("stolen")).length === 0);
    await site.twinlog("devices kick stolen").catch((error) => assert.equal(error.code, 3));
    await startAgents();
    await until(() => !moved.connected && !stolen.connected);
    await until(async () => (await site.brokersOf("other")).length === 1);
    assert.ok(other.connected && successor.connected);
  });

  test("a failover, a reset and restarts of the agent drop no device and lose no message", async () => {
    const fleet = await Promise.all(
      Array.from({ length: 100 }, (_, i) => site.connect(i % 4 ? aedes : artemis, `fleet-${i}`)),
    );
    const ofPython = await connectToPython("fleet-python");
    await Promise.all(fleet.map((device, i) => device.subscribeAsync(`fleet/${i}`, { qos: 1 })));
    let sent = 0;
    const publishing = setInterval(() => {
      fleet.forEach((device, i) => device.publish(`fleet/${i}`, `${sent}`, { qos: 1 }));
      sent++;
    }, 200).unref();
    const faults = [
      () => site.cluster("kill lock-manager"),
      () => site.cluster("restart all"),
      () => Promise.all(agents.map((agent) => agent.stop("SIGTERM"))).then(startAgents),
      async () => {
        await Promise.all([site.cluster("kill all"), ...agents.map((agent) => agent.stop())]);
        await Promise.all([startAgents(), site.cluster("restart all")]);
      },
    ];
    for (const fault of faults) {
      await fault();
      await until(async () => (await site.brokersOf("fleet-").catch(() => [])).length === fleet.length + 1);
      assert.ok(fleet.every((device) => device.connected) && !ofPython.socket.closed, `${fault}`);
    }
    clearInterval(publishing);
    await until(() => fleet.every((device) => device.received.length === sent));

    await Promise.all(["fleet-1", "fleet-python"].map((id) => site.connect(artemis, id)));
    await until(() => !fleet[1].connected && ofPython.socket.closed);
  });
});
