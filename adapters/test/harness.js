import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import mqtt from "mqtt";

/** The unpacked tarball. */
export const home = process.env.TWINLOG_HOME ?? assert.fail("TWINLOG_HOME is not set; run scripts/test-brokers");

const PATIENCE_MS = 120_000;

/** For so long after a fault, a broker may say that it is unavailable. At any other time that fails the test. */
const RECOVERY_MS = 30_000;

let lastFaultAt = -Infinity;
const noteFault = () => (lastFaultAt = Date.now());

/**
 * Tries again while the server is unavailable, as a device does.
 * @template T
 * @param {() => Promise<T>} connect
 * @param {boolean} mayBeRefused
 */
export async function whileUnavailable(connect, mayBeRefused = Date.now() - lastFaultAt < RECOVERY_MS) {
  for (const deadline = Date.now() + PATIENCE_MS; ; await sleep(10)) {
    try {
      return await connect();
    } catch (error) {
      if (/** @type {{ code?: number }} */ (error).code !== 3 || !mayBeRefused || Date.now() > deadline) throw error;
    }
  }
}

/**
 * Waits for a condition, with patience enough for a crowded machine.
 * @param {() => unknown} holds
 * @param {() => string} describe
 */
export async function until(holds, describe = () => `never true: ${holds}`) {
  for (const deadline = Date.now() + PATIENCE_MS; !(await holds()); await sleep(10)) {
    if (Date.now() > deadline) assert.fail(describe());
  }
}

/**
 * Reserves a port for as long as this process runs, since a program may take long to listen there. It lies below the
 * range that the kernel hands out, and above the launcher's. Other test files see its claim on the same UDP port.
 */
export async function freePort() {
  for (let tries = 0; tries < 100; tries++) {
    const port = randomInt(28_000, 32_768);
    const claim = createSocket("udp4").unref();
    try {
      await once(claim.bind(port, "127.0.0.1"), "listening");
      const probe = createServer().listen(port, "127.0.0.1");
      await once(probe, "listening");
      await once(probe.close(), "close");
      return port;
    } catch {
      claim.close();
    }
  }
  return assert.fail("found no free port");
}

/**
 * SIGSTOP goes to one thread of a process, and the others run on until that gets a core.
 * @param {number} group
 */
function canRun(group) {
  const stateOf = (/** @type {string} */ task) => {
    try {
      const [state, , itsGroup] = readFileSync(`${task}/stat`, "latin1").split(") ").at(-1)?.split(" ") ?? [];
      return Number(itsGroup) === group ? state : "";
    } catch {
      return "";
    }
  };
  return readdirSync("/proc")
    .filter((pid) => stateOf(`/proc/${pid}`))
    .some((pid) => readdirSync(`/proc/${pid}/task`).some((id) => /[RS]/.test(stateOf(`/proc/${pid}/task/${id}`))));
}

/** A process and its children. */
export class Program {
  output = "";

  /**
   * @param {string[]} command
   * @param {NodeJS.ProcessEnv} env
   */
  constructor([file, ...words], env) {
    this.child = spawn(file, words, { env, detached: true, stdio: ["ignore", "pipe", "pipe"] });
    for (const stream of [this.child.stdout, this.child.stderr]) stream.on("data", (text) => (this.output += text));
  }

  get hasEnded() {
    return this.child.exitCode !== null || this.child.signalCode !== null;
  }

  /** @param {string} text */
  async printed(text) {
    await until(
      () => this.output.includes(text) || this.hasEnded,
      () => this.output,
    );
    assert.ok(!this.hasEnded, this.output);
    return this;
  }

  /**
   * @template T
   * @param {() => Promise<T>} action
   */
  async whilePaused(action) {
    const group = -Number(this.child.pid);
    process.kill(group, "SIGSTOP");
    try {
      await until(() => !canRun(-group));
      return await action();
    } finally {
      process.kill(group, "SIGCONT");
      noteFault();
    }
  }

  /** @param {NodeJS.Signals} signal */
  async stop(signal = "SIGKILL") {
    if (this.hasEnded || !this.child.pid) return;
    process.kill(-this.child.pid, signal);
    await once(this.child, "exit");
    noteFault();
  }
}

/** Has a broker serve a free port. @param {import("aedes").Aedes} broker */
export async function serve(broker) {
  const server = createServer((socket) => broker.handle(socket)).listen(0, "127.0.0.1");
  await once(server, "listening");
  broker.on("closed", () => server.close());
  return /** @type {import("node:net").AddressInfo} */ (server.address()).port;
}

/** A cluster on loopback, with the brokers and devices around it. */
export class Site {
  folder = mkdtempSync(join(tmpdir(), "twinlog-"));
  /** @type {NodeJS.ProcessEnv} */
  #env = { ...process.env, TWINLOG_HOME: home };
  /** @type {(() => unknown)[]} */
  #cleanUps = [];

  /** @param {number} nodes */
  async up(nodes) {
    this.#env.TWINLOG_CONNECT = /^--connect (.*)/m.exec(
      await this.twinlog(`cluster up --nodes ${nodes} --dir cluster`),
    )?.[1];
  }

  /** Puts a restored cluster in the place of one with a single node. @param {string} backup */
  async restore(backup) {
    await this.cluster("down");
    rmSync(join(this.folder, "cluster/n1/data"), { recursive: true });
    await this.twinlog(`restore --from ${backup} --data cluster/n1/data`);
    await this.cluster("up");
  }

  /** @param {string} words */
  cluster(words) {
    return this.twinlog(`cluster ${words} --dir cluster`).finally(noteFault);
  }

  /** @param {string} words */
  async twinlog(words, input = "") {
    const running = promisify(execFile)(join(home, "twinlog"), words.split(" "), { env: this.#env, cwd: this.folder });
    running.child.stdin?.end(input);
    return (await running).stdout;
  }

  /** The broker of each client ID that starts so. @param {string} prefix */
  async brokersOf(prefix) {
    const lines = (await this.twinlog(`devices list --json --prefix ${prefix}`)).split("\n").filter(Boolean);
    return lines.map((line) => JSON.parse(line).broker);
  }

  /**
   * @param {string[]} command
   * @param {NodeJS.ProcessEnv} env
   */
  start(command, env = {}) {
    const program = new Program(command, { ...this.#env, ...env });
    this.#cleanUps.push(() => program.stop());
    return program;
  }

  /** @param {string[]} flags */
  async startRedis(...flags) {
    const address = { host: "127.0.0.1", port: await freePort() };
    const command = ["redis-server", "--bind", address.host, "--port", `${address.port}`, "--save", "", ...flags];
    await this.start(command).printed("Ready to accept");
    return address;
  }

  /** @param {string} broker */
  socketOf(broker) {
    return join(this.folder, `${broker}.sock`);
  }

  /**
   * @param {string} broker
   * @param {string[]} flags
   */
  startAgent(broker, ...flags) {
    const command = [join(home, "twinlog"), "agent", "--broker", broker, "--socket", this.socketOf(broker), ...flags];
    return this.start(command).printed("Twinlog admits");
  }

  /**
   * An MQTT client that never reconnects, and keeps what it receives as "TOPIC TEXT".
   * @param {number} port
   * @param {string} clientId
   * @param {import("mqtt").IClientOptions} options
   */
  async connect(port, clientId, options = {}) {
    /** @type {string[]} */
    const received = [];
    const usual = { username: "ada", password: "key", reconnectPeriod: 0, keepalive: 0, connectTimeout: 120_000 };
    const client = mqtt.connect({ host: "127.0.0.1", port, clientId, ...usual, ...options });
    this.#cleanUps.push(() => client.end(true));
    client.on("message", (topic, text) => received.push(`${topic} ${text}`));
    const connack = await new Promise((resolve, reject) =>
      client
        .on("connect", resolve)
        .on("error", reject)
        .on("close", () => reject(new Error("closed with no CONNACK"))),
    );
    return Object.assign(client, { received, hadSession: connack.sessionPresent });
  }

  /** Outlasts the refusals that follow a fault. @type {Site["connect"]} */
  connectPatiently = (...words) => whileUnavailable(() => this.connect(...words));

  async close() {
    await Promise.all(this.#cleanUps.map((cleanUp) => cleanUp()));
    await this.cluster("down");
    rmSync(this.folder, { recursive: true, maxRetries: 5 });
  }
}
