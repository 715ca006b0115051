import { createRequire } from "node:module";
import { RESERVED_ID, STAMP } from "./stored-topics.js";

/**
 * @import { Persistence } from "./sessions.js"
 * @import { SubscriptionNews } from "./subscription-news.js"
 */

/**
 * What the adapter uses of ioredis.
 * @typedef {object} Redis
 * @property {boolean} isCluster
 * @property {(script: string, keys: number, ...words: string[]) => Promise<unknown>} eval
 * @property {(key: string, index: number) => Promise<string | null>} lindex
 * @property {(key: string, member: string) => Promise<number>} sadd
 */

// The keys of aedes-persistence-redis.
const CLIENTS = "clients";
/** @param {string} id */
const subscriptionsOf = (id) => `client:${encodeURIComponent(id)}`;
/** @param {string} id */
const queueOf = (id) => `outgoing:${encodeURIComponent(id)}`;

/** Gives 0 unless the subscriptions in KEYS[1] have the stamp ARGV[1], or have none and that is empty. */
const IF_SAME = `
  if ARGV[1] ~= "" then
    if redis.call("HEXISTS", KEYS[1], "${STAMP}" .. ARGV[1]) == 0 then return 0 end
  else
    for _, topic in ipairs(redis.call("HKEYS", KEYS[1])) do
      if topic:sub(1, ${STAMP.length}) == "${STAMP}" then return 0 end
    end
  end`;

const UNCHANGED = 2;

const RESTAMP = `
  local topic = "${STAMP}" .. ARGV[2]
  if redis.call("HEXISTS", KEYS[1], topic) == 1 then return ${UNCHANGED} end
  ${IF_SAME}
  redis.call("HSET", KEYS[1], topic, cmsgpack.pack({ topic = topic, qos = 0 }))
  redis.call("HDEL", KEYS[1], "${STAMP}" .. ARGV[1])
  return 1`;

const DELETE_SUBSCRIPTIONS = `${IF_SAME}
  if redis.call("DEL", KEYS[1]) == 1 and KEYS[2] then redis.call("SREM", KEYS[2], ARGV[2]) end
  return 1`;

/** No later session's queue begins with the same message. */
const DELETE_QUEUE = `if redis.call("LINDEX", KEYS[1], 0) == ARGV[1] then redis.call("DEL", KEYS[1]) end`;

/**
 * That store keeps its connection private. So this watches which one it sends a read to.
 * @param {Persistence} store
 * @returns {Redis | undefined}
 */
function connectionOf(store) {
  const clients = Object.entries(createRequire(process.execPath).cache)
    .filter(([file]) => /io(redis|valkey).*commander\.js$/i.test(file))
    .map(([, module]) => module?.exports.default?.prototype)
    .filter((methods) => methods?.hgetallBuffer);
  let found;
  const originals = clients.map((methods) => methods.hgetallBuffer);
  clients.forEach((methods, i) => {
    methods.hgetallBuffer = function (/** @type {unknown[]} */ ...words) {
      if (words[0] === subscriptionsOf(RESERVED_ID)) found = this;
      return originals[i].apply(this, words);
    };
  });
  try {
    store.subscriptionsByClient({ id: RESERVED_ID }).catch(() => {});
  } finally {
    clients.forEach((methods, i) => (methods.hgetallBuffer = originals[i]));
  }
  return found;
}

/** Changes the sessions in Redis by scripts, each of which does nothing if it arrives after the session has been replaced. */
export class RedisSessions {
  #redis;
  #news;
  /** @type {boolean | undefined} */
  #runsScripts;

  /**
   * Gives nothing for any other store.
   * @param {Persistence} store
   * @param {() => SubscriptionNews} follow
   */
  static of(store, follow) {
    const redis = connectionOf(store);
    return redis && new RedisSessions(redis, follow());
  }

  /**
   * @param {Redis} redis
   * @param {SubscriptionNews} news
   */
  constructor(redis, news) {
    this.#redis = redis;
    this.#news = news;
  }

  async runsScripts() {
    return (this.#runsScripts ??= await this.#redis.eval("return cmsgpack.pack(1)", 1, CLIENTS).then(
      () => true,
      (error) => (/NOPERM|unknown command|cmsgpack/.test(error.message) ? false : Promise.reject(error)),
    ));
  }

  /**
   * @param {string} id
   * @param {string} stamp
   * @param {string} former empty if the session has none
   * @returns {Promise<boolean>} whether it still had that one
   */
  async restamp(id, stamp, former) {
    const outcome = await this.#redis.eval(RESTAMP, 1, subscriptionsOf(id), former, stamp);
    if (outcome !== 1) return outcome === UNCHANGED;
    await Promise.all([this.#redis.sadd(CLIENTS, id), this.#news.tellOfStamp(id, stamp)]);
    return true;
  }

  /**
   * The stamp goes last, so that the next admission repeats whatever this one leaves undone.
   * @param {string} id
   * @param {string} stamp empty if the session has none
   * @param {() => Promise<string[]>} topicsIfSame fails once the session has been replaced
   */
  async discard(id, stamp, topicsIfSame) {
    await this.#news.tellOfEnd(id, await topicsIfSame());
    const first = await this.#redis.lindex(queueOf(id), 0);
    if (first) {
      await topicsIfSame();
      await this.#redis.eval(DELETE_QUEUE, 1, queueOf(id), first);
    }
    // In a cluster a script has only one key. An ID that stays in that set does no harm.
    const keys = this.#redis.isCluster ? [subscriptionsOf(id)] : [subscriptionsOf(id), CLIENTS];
    await this.#redis.eval(DELETE_SUBSCRIPTIONS, keys.length, ...keys, stamp, id);
  }
}
