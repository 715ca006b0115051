import { Agent, Refusal } from "./agent.js";
import { OlderSessions } from "./older-sessions.js";
import { discardSession, hasEndedSession, joinStore, RESERVED_ID } from "./sessions.js";

/**
 * @import { Aedes, Client } from "aedes"
 * @import { Connection } from "./agent.js"
 * @import { Persistence } from "./sessions.js"
 */

/**
 * What the adapter uses of Aedes beyond its type declarations.
 * @typedef {Client & { subscriptions: Record<string, unknown> }} Subscriber
 * @typedef {Aedes & { persistence: Persistence, clients: Record<string, Client | undefined> }} Broker
 */

const UNAVAILABLE = 3;

/** The CONNACK of MQTT 3.1.1 for each reason of a refusal. @type {Record<string, number>} */
const RETURN_CODES = { bad_id: 2, id_in_use: 2, bad_user: 4, limit: 5, will: 5 };

/** @type {typeof import("./types.js").useTwinlog} */
export function useTwinlog(broker, options) {
  if (options.storedClients !== undefined && typeof options.storedClients !== "function") {
    throw new TypeError("options.storedClients must be a function that gives client IDs");
  }
  let onReported = () => {};
  const agent = new Agent(options, {
    report: async (lostSocket) => (await older.report(lostSocket)) && onReported(),
    isStored: (clientId) => admissions.isStored(clientId),
  });
  /** @type {OlderSessions} */
  const older = new OlderSessions(/** @type {Broker} */ (broker).persistence, agent, options);
  /** @type {Admissions} */
  const admissions = new Admissions(/** @type {Broker} */ (broker), agent, older, options.timeoutMs ?? 15_000);
  const { preConnect, authenticate, authorizePublish, authorizeSubscribe, authorizeForward } = broker;
  /** @type {WeakMap<Client, string | undefined>} */
  const wills = new WeakMap();
  const { connections } = admissions;
  broker.on("closed", () => agent.close());

  broker.preConnect = (client, packet, done) => {
    wills.set(client, packet.will?.topic);
    preConnect.call(broker, client, packet, done);
  };

  broker.authenticate = (client, user, password, done) =>
    authenticate.call(broker, client, user, password, (error, passed) => {
      if (error || !passed) return done(error, passed);
      admissions.admit(client, user ?? "", password?.toString("base64") ?? "", wills.get(client)).then(
        () => done(null, true),
        (refusal) => done(Object.assign(refusal, { returnCode: RETURN_CODES[refusal.reason] ?? UNAVAILABLE }), false),
      );
    });

  // A will that a dead node of an Aedes cluster has left comes with no client. It was checked when that client connected.
  broker.authorizePublish = (client, packet, done) =>
    authorizePublish.call(broker, client, packet, (error) => {
      const isAllowed = !client || connections.get(client)?.publish.include(packet.topic);
      done(error ?? (isAllowed ? null : new Error("the client may not publish to this topic")));
    });

  broker.authorizeSubscribe = (client, asked, done) =>
    authorizeSubscribe.call(broker, client, asked, (error, subscription) =>
      done(error, subscription && connections.get(client)?.subscribe.include(subscription.topic) ? subscription : null),
    );

  // Messages may have been queued for a stored session before its rights changed.
  broker.authorizeForward = (client, packet) =>
    connections.get(client)?.subscribe.include(packet.topic) ? authorizeForward.call(broker, client, packet) : null;

  return { ready: new Promise((resolve) => (onReported = resolve)) };
}

/** Ties Aedes's clients to the agent's connections. */
class Admissions {
  #broker;
  #agent;
  #older;
  #timeoutMs;
  /** The last admission in progress of each client ID. @type {Map<string, Promise<void>>} */
  #latest = new Map();
  /** @type {WeakMap<Client, Promise<void>>} */
  #closings = new WeakMap();
  /** An entry outlasts its connection, for the will. @type {WeakMap<Client, Connection>} */
  connections = new WeakMap();

  /**
   * @param {Broker} broker
   * @param {Agent} agent
   * @param {OlderSessions} older
   * @param {number} timeoutMs
   */
  constructor(broker, agent, older, timeoutMs) {
    this.#broker = broker;
    this.#older = older;
    this.#agent = agent;
    this.#timeoutMs = timeoutMs;
  }

  /**
   * Those of one client ID take turns, so that Aedes and Twinlog agree on which came last. A turn outlasts its client's
   * timeout, since even a late answer can end the stored session.
   * @param {Client} client
   * @param {string} user
   * @param {string} passwordBase64
   * @param {string | undefined} willTopic
   * @returns {Promise<void>}
   */
  admit(client, user, passwordBase64, willTopic) {
    const run = () => this.#admitNow(client, user, passwordBase64, willTopic);
    const turn = this.#latest.get(client.id)?.then(run, run) ?? run();
    this.#latest.set(client.id, turn);
    return new Promise((resolve, reject) => {
      const timeout = setTimeout(
        () => reject(new Error("Twinlog's agent did not answer in time")),
        this.#timeoutMs,
      ).unref();
      turn.then(resolve, reject).finally(() => {
        clearTimeout(timeout);
        if (this.#latest.get(client.id) === turn) this.#latest.delete(client.id);
      });
    });
  }

  /**
   * A connection leaves its session behind, so it is looked for first.
   * @param {string} id
   */
  async isStored(id) {
    return this.#latest.has(id) || id in this.#broker.clients || hasEndedSession(this.#broker.persistence, { id });
  }

  /** @type {Admissions["admit"]} */
  async #admitNow(client, user, passwordBase64, willTopic) {
    if (client.closed) throw new Error("the client has left");
    if (client.id === RESERVED_ID) {
      throw new Refusal({ code: "denied", reason: "bad_id", message: "the client ID is reserved" });
    }
    const request = {
      client: client.id,
      user,
      passwordBase64,
      address: addressOf(client),
      cleanStart: client.clean,
      keepSession: !client.clean,
    };
    const connection = await this.#agent.admit(
      request,
      () => this.#close(client),
      () => client.closed,
    );
    if (client.conn.destroyed) this.#agent.release(connection);
    else client.conn.once("close", () => this.#agent.release(connection));
    // A mark that a clean start left for a broker of this store would end the next session, if no adapter saw that begin.
    const marksOthers = connection.staleOn.some((broker) => broker !== connection.broker);
    if (!client.clean || marksOthers) await this.#discardIfStale(client, connection);
    if (client.conn.destroyed || connection.endedBy) throw new Error("the connection has ended");
    if (willTopic !== undefined && !connection.publish.include(willTopic)) {
      throw new Refusal({ code: "denied", reason: "will", message: "the client may not publish to its will's topic" });
    }
    this.connections.set(client, connection);
    connection.onRights = () => this.#endForbiddenSubscriptions(/** @type {Subscriber} */ (client), connection);
    // If its closing ended later, Aedes would take the new client for it, and unregister that.
    await this.#closeDisplaced(client);
  }

  /** @param {Client} client */
  async #closeDisplaced(client) {
    const displaced = this.#broker.clients[client.id];
    if (displaced) await this.#close(displaced);
  }

  /** @param {Client} client */
  #close(client) {
    const closing = this.#closings.get(client) ?? new Promise((resolve) => client.close(resolve));
    this.#closings.set(client, closing);
    return closing;
  }

  /**
   * Discards the stored session if a clean start on another broker has ended it. Twinlog says so until it hears that this
   * is done, and the client is let in only after that, so a crash neither keeps the old session nor ends the new one.
   * @param {Client} client
   * @param {Connection} connection
   */
  async #discardIfStale(client, connection) {
    const store = this.#broker.persistence;
    await this.#older.survey();
    const brokers = connection.staleOn.filter(await joinStore(store, connection.broker));
    if (brokers.length === 0) return;
    await this.#closeDisplaced(client);
    if (client.conn.destroyed || connection.endedBy) return;
    await discardSession(store, client);
    await this.#agent.request({ op: "discarded", connection: connection.id, brokers });
  }

  /**
   * @param {Subscriber} client
   * @param {Connection} connection
   */
  #endForbiddenSubscriptions(client, connection) {
    const forbidden = Object.keys(client.subscriptions).filter((filter) => !connection.subscribe.include(filter));
    if (forbidden.length === 0) return;
    client.unsubscribe(forbidden);
    if (!client.clean)
      this.#broker.persistence.removeSubscriptions(client, forbidden).catch((error) => client.emit("error", error));
  }
}

/** @param {Client} client */
function addressOf({ conn }) {
  if (!("remoteAddress" in conn) || !conn.remoteAddress) return "";
  return conn.remoteFamily === "IPv6"
    ? `[${conn.remoteAddress}]:${conn.remotePort}`
    : `${conn.remoteAddress}:${conn.remotePort}`;
}
