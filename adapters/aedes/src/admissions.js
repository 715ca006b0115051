import { setImmediate as nextPoll, setTimeout as sleep } from "node:timers/promises";
import { Refusal } from "./agent.js";
import { hasLeft, HeldPackets, requireWanted } from "./held-packets.js";
import { Retained } from "./retained.js";
import { StoredSessions } from "./stored-sessions.js";
import { RESERVED_ID } from "./stored-topics.js";
import { closeClient, Takeovers } from "./takeovers.js";
import { Turns } from "./turns.js";
import { unless } from "./unless.js";

/**
 * @import { Aedes, Client, ConnectPacket } from "aedes"
 * @import { Agent, Connection, Rights } from "./agent.js"
 * @import { Persistence } from "./sessions.js"
 * @import { Wills } from "./wills.js"
 */

/**
 * What the adapter uses of Aedes beyond its type declarations.
 * @typedef {Client & { subscriptions: Record<string, unknown> }} Subscriber
 * @typedef {Aedes & { persistence: Persistence, clients: Record<string, Client | undefined> }} Broker
 */

/** @typedef {{ cameAt: number, willTopic: string | undefined, held: HeldPackets }} Arrival */

/** How long a broker that stops waits for its store and for Twinlog. */
const STOP_PATIENCE_MS = 10_000;

/** @type {(reason: string, message: string) => Refusal} */
const denial = (reason, message) => new Refusal({ code: "denied", reason, message });

/** @param {unknown} error */
const isDenial = (error) => error instanceof Refusal && error.reason !== "unavailable";

/** Does Aedes's part of each step that the agent asks for in an admission, and ties its clients to the agent's connections. */
export class Admissions {
  #broker;
  #agent;
  #wills;
  #timeoutMs;
  #takeovers;
  sessions;
  #retained;
  /** @type {WeakMap<Client, Arrival>} */
  #arrivals = new WeakMap();
  #turns = new Turns();
  /** The client that was last let in with each ID, until it closes. @type {Map<string, { client: Client, user: string }>} */
  #owners = new Map();
  /** @type {WeakMap<Client, Promise<void>>} */
  #closings = new WeakMap();
  /** Why this broker has closed a client. @type {WeakMap<Client, string>} */
  #ends = new WeakMap();
  /** The clients with lasting sessions, from their admission until Twinlog has their receipts. @type {Set<Client>} */
  #lasting = new Set();
  /** Set once the broker stops. @type {(() => void) | undefined} */
  #onNoneLasting;
  /** An entry outlasts its connection, for the will. @type {WeakMap<Client, Rights>} */
  rights = new WeakMap();

  /**
   * @param {Broker} broker
   * @param {Agent} agent
   * @param {import("./types.js").Options} options
   * @param {Wills} wills
   * @param {number} timeoutMs
   */
  constructor(broker, agent, options, wills, timeoutMs) {
    this.#wills = wills;
    this.#broker = broker;
    this.#agent = agent;
    this.#timeoutMs = timeoutMs;
    this.#takeovers = new Takeovers(broker);
    this.sessions = new StoredSessions(broker, agent, options, (id) => this.#closeAll(id));
    this.#retained = new Retained(broker);
  }

  /**
   * @param {Client} client
   * @param {ConnectPacket} packet
   */
  onConnect(client, packet) {
    this.#arrivals.set(client, {
      cameAt: performance.now(),
      // The program's own hook has yet to run.
      get willTopic() {
        return packet.will?.topic;
      },
      held: new HeldPackets(client, this.#retained),
    });
  }

  /**
   * For `twinlog devices show`. Only the first counts.
   * @param {Client} client
   * @param {string} why
   */
  noteEnd(client, why) {
    if (!this.#ends.has(client)) this.#ends.set(client, why);
  }

  /**
   * Those of one client ID take turns, so that Aedes and Twinlog agree on which came last.
   * @param {Client} client
   * @param {string} user
   * @param {string} passwordBase64
   */
  async admit(client, user, passwordBase64) {
    const arrival = this.#arrivals.get(client);
    this.#arrivals.delete(client);
    if (!arrival) throw new Error("the hook preConnect was replaced after useTwinlog");
    if (client.id === RESERVED_ID) throw denial("bad_id", "the client ID is reserved");
    const end = new AbortController();
    const timeout = setTimeout(
      () => end.abort(new Error("Twinlog's agent did not answer in time")),
      this.#timeoutMs,
    ).unref();
    // The messages of a client that has left still need its rights.
    const onClose = () =>
      (arrival.held.isEmpty || this.rights.has(client)) && end.abort(new Error("the client has left"));
    client.conn.once("close", onClose);
    const turn = this.#turns.take(client.id, () =>
      this.#admitNow(client, { user, passwordBase64 }, arrival, end.signal),
    );
    try {
      await unless(end.signal, turn);
      arrival.held.stopReadingAhead();
    } catch (refusal) {
      if (!hasLeft(client)) arrival.held.drop();
      // One that has only stopped sending would read the refusal, though its messages may be published.
      else if (!isDenial(refusal)) client.conn.destroy();
      throw refusal;
    } finally {
      clearTimeout(timeout);
      client.conn.off("close", onClose);
    }
  }

  /** Admits nobody else, and has the devices' receipts left for their next brokers. Aedes must still be able to publish meanwhile. */
  async stop() {
    const left = new Promise((resolve) => (this.#onNoneLasting = () => resolve(true)));
    if (this.#lasting.size === 0) return;
    for (const client of this.#lasting) void this.#close(client);
    const patience = new AbortController();
    await Promise.race([left, sleep(STOP_PATIENCE_MS, undefined, { signal: patience.signal })]);
    patience.abort();
  }

  /**
   * A connection leaves its session behind, so it is looked for first.
   * @param {string} id
   * @param {boolean} isPlain whether Twinlog knows neither of its session's stamp nor of its end
   */
  async audit(id, isPlain) {
    if (this.#turns.isTaken(id) || this.#owners.has(id)) return { stored: true };
    return this.sessions.audit(id, isPlain);
  }

  /**
   * @param {Client} client
   * @param {{ user: string, passwordBase64: string }} login
   * @param {Arrival} arrival
   * @param {AbortSignal} signal
   */
  async #admitNow(client, login, { cameAt, willTopic, held }, signal) {
    const deliver = () => held.deliver(this.#broker).catch((error) => this.#broker.emit("clientError", client, error));
    const request = {
      client: client.id,
      ...login,
      address: addressOf(client),
      cleanStart: client.clean,
      keepSession: !client.clean,
    };
    let mayHaveId = false;
    try {
      await this.#agent.admit(request, {
        cameAt,
        signal,
        close: () => this.#close(client),
        vet: (rights, isEntitled) => {
          mayHaveId = isEntitled;
          return this.#vet(client, rights, willTopic, isEntitled ? undefined : login.user);
        },
        settle: (connection) => {
          mayHaveId = true;
          return this.#settle(client, connection, signal);
        },
        accept: (connection) => {
          requireWanted(client, signal);
          this.#accept(client, connection, login.user);
        },
      });
      client.conn.once("close", deliver);
      // Aedes's own listener handles the held packets, and one of them may close the client.
      client.prependOnceListener("connected", () => client.closed || client.conn.off("close", deliver));
    } catch (error) {
      const hasMessages = hasLeft(client) && this.rights.has(client) && !held.isEmpty;
      if (hasMessages && !isDenial(error) && (mayHaveId || (await this.#isOpenTo(client.id, login.user))))
        await deliver();
      throw error;
    }
  }

  /**
   * All that can be held against a client before it takes its ID.
   * @param {Client} client
   * @param {Rights} rights
   * @param {string | undefined} willTopic
   * @param {string | undefined} unentitledUser
   */
  async #vet(client, rights, willTopic, unentitledUser) {
    if (willTopic !== undefined && !rights.publish.include(willTopic)) {
      throw denial("will", "the client may not publish to its will's topic");
    }
    this.rights.set(client, rights);
    // After a pause of this process, the poll that brought the answer may have left the client's close for the next.
    await nextPoll();
    await nextPoll();
    if (hasLeft(client)) throw new Error("the client has left");
    this.#requireRunning();
    if (unentitledUser !== undefined && this.#hasOtherUser(client.id, unentitledUser)) {
      throw denial("id_in_use", "the client ID is in use");
    }
  }

  /**
   * @param {Client} client
   * @param {Connection} connection
   * @param {AbortSignal} signal
   */
  async #settle(client, connection, signal) {
    if (client.conn.destroyed) void this.#agent.release(connection);
    else client.conn.once("close", () => this.#release(client, connection));
    if (!client.conn.destroyed && !client.clean) this.#lasting.add(client);
    this.rights.set(client, connection);
    this.#requireRunning();
    await this.sessions.settle(client, connection, signal);
    // If its closing ended later, Aedes would take the new client for it, and unregister that.
    await this.#closeAll(client.id);
  }

  #requireRunning() {
    if (this.#onNoneLasting) throw new Error("the broker is stopping");
  }

  /**
   * @param {Client} client
   * @param {Connection} connection
   * @param {string} user
   */
  #accept(client, connection, user) {
    connection.onRights = () => this.#endForbiddenSubscriptions(/** @type {Subscriber} */ (client), connection);
    connection.onLogin = () =>
      void this.#wills
        .sign(client, user, connection.login)
        .catch((error) => this.#broker.emit("clientError", client, error));
    connection.onLogin();
    this.#owners.set(client.id, { client, user });
    this.#takeovers.guard(client);
  }

  /**
   * Whether another user has the ID on this broker. Its row may be missing, as after a reset.
   * @param {string} id
   * @param {string} user
   */
  #hasOtherUser(id, user) {
    const owner = this.#owners.get(id);
    return !!owner && !hasLeft(owner.client) && owner.user !== user;
  }

  /**
   * @param {string} client
   * @param {string} user
   */
  async #isOpenTo(client, user) {
    return !this.#hasOtherUser(client, user) && (await this.#agent.request({ op: "open", client, user })).open;
  }

  /**
   * @param {Client} client
   * @param {Connection} connection
   */
  async #release(client, connection) {
    if (this.#owners.get(client.id)?.client === client) this.#owners.delete(client.id);
    const hasDisconnected = /** @type {{ _disconnected?: boolean }} */ (client)._disconnected;
    const why = this.#ends.get(client) ?? (hasDisconnected ? "left" : undefined);
    await this.#agent.release(connection, await this.sessions.receipts.handBack(client), why);
    if (this.#lasting.delete(client) && this.#lasting.size === 0) this.#onNoneLasting?.();
  }

  /** Closes the clients that have been let in with an ID. @param {string} id */
  async #closeAll(id) {
    for (const displaced of [this.#owners.get(id)?.client, this.#broker.clients[id]]) {
      if (!displaced) continue;
      this.noteEnd(displaced, "displaced");
      await this.#close(displaced);
    }
  }

  /** @param {Client} client */
  #close(client) {
    const closing = this.#closings.get(client) ?? closeClient(client);
    this.#closings.set(client, closing);
    return closing;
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
