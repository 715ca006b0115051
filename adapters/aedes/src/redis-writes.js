import { setTimeout as sleep } from "node:timers/promises";
import { backOffMs } from "./link.js";

/**
 * What the adapter uses of ioredis.
 * @typedef {object} Redis
 * @property {boolean} isCluster
 * @property {string} status
 * @property {{ keyPrefix?: string }} options
 * @property {{ select: number } | null} [condition]
 * @property {(name: string, ...words: Word[]) => Promise<unknown>} call
 * @property {(script: string, keys: number, words: Word | Word[]) => Promise<unknown>} eval
 * @property {(key: string, ...items: string[]) => Promise<unknown>} rpush
 * @property {(key: string, count: number, item: string) => Promise<unknown>} lrem
 * @property {(key: string, first: number, last: number) => Promise<string[]>} lrange
 * @property {(key: string, fields: Record<string, Buffer>, ...rest: unknown[]) => Promise<unknown>} hmsetBuffer
 * @property {(key: string, fields: string[], ...rest: unknown[]) => Promise<unknown>} hdel
 * @property {(commands: Command[]) => { exec(): Promise<[Error | null, unknown][] | null> }} multi
 * @property {(key: string, options: { count: number }) => import("node:stream").Readable} sscanStream
 * @property {(options: object) => Redis} duplicate
 * @property {(event: "error", listener: () => void) => Redis} on
 * @property {() => void} disconnect
 */

/**
 * @typedef {string | number | Buffer} Word
 * @typedef {[name: string, key: string, ...words: Word[]]} Command
 * @typedef {{ hash: string, has?: string, lacksPrefix?: string }} Condition on the names of a hash's fields
 * @typedef {{ condition: Condition, commands: Command[], resolve(held: boolean): void, reject(error: unknown): void }} Write
 */

/**
 * KEYS has the hash, and each command's key. ARGV has the condition's two parts, each behind a "=" or left empty, and then each
 * command's name, count of words, and words.
 */
const WRITE_IF = `
  if ARGV[1] ~= "" and redis.call("HEXISTS", KEYS[1], ARGV[1]:sub(2)) == 0 then return 0 end
  if ARGV[2] ~= "" then
    for _, field in ipairs(redis.call("HKEYS", KEYS[1])) do
      if field:sub(1, #ARGV[2] - 1) == ARGV[2]:sub(2) then return 0 end
    end
  end
  local at = 3
  for i = 2, #KEYS do
    local last = at + 1 + ARGV[at + 1]
    redis.call(ARGV[at], KEYS[i], unpack(ARGV, at + 2, last))
    at = last + 1
  end
  return 1`;

const MOST_WRITES_AT_ONCE = 1024;
const MOST_LOST_CONNECTIONS = 5;

/** A connection that came back would have forgotten its WATCH. */
const NEVER_RECONNECTS = {
  retryStrategy: null,
  reconnectOnError: null,
  enableOfflineQueue: true,
  enableAutoPipelining: false,
};

/** @type {(redis: Redis, condition: Condition) => Promise<boolean>} */
async function holds(redis, { hash, has, lacksPrefix }) {
  if (has !== undefined && Number(await redis.call("hexists", hash, has)) === 0) return false;
  if (lacksPrefix === undefined) return true;
  const fields = /** @type {string[]} */ (await redis.call("hkeys", hash));
  return !fields.some((field) => field.startsWith(lacksPrefix));
}

/** @param {Promise<unknown>} answer */
const isAllowed = (answer) =>
  answer.then(
    () => true,
    (error) => (/NOPERM|unknown command/.test(error.message) ? false : Promise.reject(error)),
  );

/** Sends Redis writes that do nothing unless their condition holds when they arrive, however late that is. */
export class RedisWrites {
  #redis;
  /** @type {Promise<"script" | "transaction" | "neither"> | undefined} */
  #means;
  /** The connection for transactions. @type {Redis | undefined} */
  #watcher;
  /** Those that wait for a transaction, or are in it. @type {Write[]} */
  #waiting = [];
  #isClosed = false;

  /** @param {Redis} redis */
  constructor(redis) {
    this.#redis = redis;
  }

  /**
   * Writes arrive in the order of their calls.
   * @param {Condition} condition
   * @param {Command[]} commands in a cluster, on keys in the slot of the condition's hash
   * @returns {Promise<boolean>} whether the condition held
   */
  async writeIf(condition, commands) {
    const means = await (this.#means ??= this.#findMeans());
    if (means === "transaction") {
      return new Promise((resolve, reject) => {
        if (this.#waiting.push({ condition, commands, resolve, reject }) === 1) void this.#transactAll();
      });
    }
    if (means === "script") {
      const keys = [condition.hash, ...commands.map(([, key]) => key)];
      const test = [condition.has, condition.lacksPrefix].map((part) => (part === undefined ? "" : `=${part}`));
      const words = commands.flatMap(([name, , ...rest]) => [name, rest.length, ...rest]);
      return Number(await this.#redis.eval(WRITE_IF, keys.length, [...keys, ...test, ...words])) === 1;
    }
    if (!(await holds(this.#redis, condition))) return false;
    await Promise.all(commands.map((command) => this.#redis.call(...command)));
    return true;
  }

  /** If not, a write only reads its condition first. */
  async haveConditions() {
    return (await (this.#means ??= this.#findMeans())) !== "neither";
  }

  close() {
    this.#isClosed = true;
    if (this.#waiting.length === 0) this.#dropWatcher();
  }

  async #findMeans() {
    const redis = this.#redis;
    try {
      if (await isAllowed(redis.eval("return 1", 1, "clients"))) return "script";
      return !redis.isCluster && (await isAllowed(redis.call("unwatch"))) ? "transaction" : "neither";
    } catch (error) {
      this.#means = undefined;
      throw error;
    }
  }

  async #transactAll() {
    for (let failures = 0; this.#waiting.length > 0;) {
      const writes = independent(this.#waiting.slice(0, failures > 0 ? 1 : MOST_WRITES_AT_ONCE));
      const isSettled = await this.#transact(writes).catch((error) => {
        const mayRetry = this.#watcher?.status === "end" && failures < MOST_LOST_CONNECTIONS;
        this.#dropWatcher();
        if (!mayRetry) writes.forEach(({ reject }) => reject(error));
        return !mayRetry;
      });
      if (isSettled) this.#waiting.splice(0, writes.length);
      else if (failures > 0) await sleep(backOffMs(failures));
      failures = isSettled ? 0 : failures + 1;
    }
    if (this.#isClosed) this.#dropWatcher();
  }

  /**
   * @param {Write[]} writes
   * @returns {Promise<boolean>} false if one of their hashes changed meanwhile, so that nothing was written
   */
  async #transact(writes) {
    const watcher = (this.#watcher ??= this.#redis
      .duplicate({ ...NEVER_RECONNECTS, db: this.#redis.condition?.select })
      .on("error", () => {}));
    const [, ...held] = await Promise.all([
      watcher.call("watch", ...new Set(writes.map(({ condition }) => condition.hash))),
      ...writes.map(({ condition }) => holds(watcher, condition)),
    ]);
    const answers = await watcher.multi(writes.flatMap(({ commands }, i) => (held[i] ? commands : []))).exec();
    if (!answers) return false;
    for (const [error] of answers) if (error) throw error;
    writes.forEach(({ resolve }, i) => resolve(held[i]));
    return true;
  }

  #dropWatcher() {
    this.#watcher?.disconnect();
    this.#watcher = undefined;
  }
}

/** The first writes, up to one whose condition those may break. @param {Write[]} writes */
function independent(writes) {
  const [grown, shrunk] = [new Set(), new Set()];
  for (const [i, { condition, commands }] of writes.entries()) {
    const { hash, has, lacksPrefix } = condition;
    if ((has !== undefined && shrunk.has(hash)) || (lacksPrefix !== undefined && grown.has(hash)))
      return writes.slice(0, i);
    commands.forEach(([name, key]) => (name === "hset" ? grown : shrunk).add(key));
  }
  return writes;
}
