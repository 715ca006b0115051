import { backOffMs, Link } from "./link.js";
import { Topics } from "./topics.js";
import { unless } from "./unless.js";

/** @import { Message } from "./link.js" */

/** Why the agent did not admit a client. */
export class Refusal extends Error {
  /** @param {{ code: string, reason?: string, message: string }} error */
  constructor({ code, reason, message }) {
    super(message);
    this.reason = reason ?? code;
  }
}

/** The socket to the agent has closed before a request was answered. */
class LostAgent extends Error {}

/** The first line on each socket says which version of the protocol this adapter speaks. */
export const HELLO = { op: "hello", version: 8 };

/** What the agent calls the adapter's own refusals. @type {Record<string, string>} */
const WHY_WITHDRAWN = { will: "forbidden_topic", id_in_use: "id_in_use" };

/** More would keep new clients waiting behind them. */
const MOST_OPEN_RESUMPTIONS = 1024;

/** @typedef {{ publish: Topics, subscribe: Topics }} Rights */

/**
 * A broker's part in one CONNECT.
 * @typedef {object} Connector
 * @property {number} cameAt by `performance.now()`
 * @property {AbortSignal} signal withdraws the admission
 * @property {(rights: Rights, isEntitled: boolean) => Promise<void>} vet fails if the client is not to have its ID
 * @property {(connection: Connection) => Promise<void>} settle has the stored session judged, obeys, and has that recorded
 * @property {(connection: Connection) => void} accept
 * @property {() => void} close closes the client's connection
 */

/** An admitted client, with its present rights. */
export class Connection {
  /** Why it must be closed, once it must. @type {string | undefined} */
  endedBy;
  /** Set while its resumption waits to be tried again. @type {NodeJS.Timeout | undefined} */
  retry;
  /** Whether the agent holds it on the present socket. */
  isHeld = true;
  /** The open messages of QoS 2 that it got from the agent or, once it has closed, that it leaves. @type {string | undefined} */
  receipts;
  /** Set if it has closed, and is to be resumed only to hand back its receipts. @type {((outcome: unknown) => void) | undefined} */
  onHandedBack;

  /**
   * @param {Message} admission
   * @param {() => void} close
   */
  constructor(admission, close) {
    /** @type {string} */
    this.id = admission.connection;
    /** @type {string} */
    this.broker = admission.broker;
    /** Whether some broker may have stored a session for its ID. @type {boolean} */
    this.hasSessions = admission.hasSessions;
    /** The brokers that a clean start has marked. @type {string[]} */
    this.staleOn = admission.staleOn;
    /** @type {string} */
    this.ticket = admission.ticket;
    /** Stands for the hash that has accepted its password. @type {string} */
    this.login = admission.login;
    /** @type {Topics} */
    this.publish = admission.rights.publish;
    /** @type {Topics} */
    this.subscribe = admission.rights.subscribe;
    this.close = close;
    this.onRights = () => {};
    this.onLogin = () => {};
  }

  /** @param {Message} news */
  update(news) {
    this.ticket = news.ticket;
    Object.assign(this, news.rights);
    // Otherwise its user was just revoked, and keeps its stored subscriptions.
    if (!("topics" in news)) return;
    this.login = news.login;
    this.onLogin();
    this.onRights();
  }

  /**
   * @param {string} why
   * @param {import("./topics.js").Rules} [publish] what is left for its will
   */
  end(why, publish) {
    this.endedBy = why;
    if (publish) this.publish = new Topics(publish);
    this.close();
  }
}

/** Admits and releases connections, and resumes them whenever the agent has been away. It knows nothing of Aedes. */
export class Agent {
  #link;
  /** @type {Map<string, Connection>} */
  #connections = new Map();
  /** The sets of topics that the agent has sent, by their numbers. @type {Message[]} */
  #topics = [];
  /** The admissions that wait for a socket. @type {Set<() => void>} */
  #waiting = new Set();
  /** @type {Connection[]} */
  #unresumed = [];
  #openResumptions = 0;
  /** Each fails a request that still has no answer. @type {Set<(error: Error) => void>} */
  #requests = new Set();
  #sessions;
  #lostSocket = new AbortController();

  /**
   * @param {import("./types.js").Options} options
   * @param {object} sessions
   * @param {(lostSocket: AbortSignal) => void} sessions.report
   * @param {(clientId: string, isPlain: boolean) => Promise<Message>} sessions.audit
   * @param {(clientId: string) => Promise<Message>} sessions.find
   * @param {(clientId: string) => void} sessions.onMoved
   */
  constructor({ socket, warn = console.warn }, sessions) {
    this.#sessions = sessions;
    if (!socket) throw new TypeError("options.socket must be the path of the agent's socket");
    this.#link = new Link(socket, {
      warn,
      onOpen: () => this.#catchUp(),
      onFailure: () => this.#onLostSocket(),
      onEvent: (event) => this.#obey(this.#withRights(event)),
    });
  }

  /**
   * Does each step that the agent's handshake asks for. It fails with a {@link Refusal}, or with the signal's reason.
   * @param {Message} fields those of a `check`
   * @param {Connector} connector
   */
  async admit(fields, connector) {
    const connection = await this.#take(fields, connector);
    await connector.settle(connection);
    connector.accept(connection);
  }

  /**
   * Begins again if the socket is lost before the ID is taken.
   * @param {Message} fields
   * @param {Pick<Connector, "cameAt" | "signal" | "vet" | "close">} connector
   * @returns {Promise<Connection>}
   */
  async #take(fields, { cameAt, signal, vet, close }) {
    for (;;) {
      await this.#socket(signal);
      const lostSocket = this.#lostSocket.signal;
      let withdraw = () => {};
      /** @type {string | undefined} */
      let why;
      try {
        const { admission, rights, entitled } = await this.request({ op: "check", ...fields });
        withdraw = () => void (lostSocket.aborted || this.#link.send({ op: "withdraw", admission, why }));
        await vet(rights, entitled);
        signal.throwIfAborted();
        if (lostSocket.aborted) continue;
        signal.addEventListener("abort", withdraw);
        return await this.#ask(
          { op: "take", admission, waitedMs: Math.round(performance.now() - cameAt) },
          (answer) => {
            const connection = new Connection(answer, close);
            this.#connections.set(connection.id, connection);
            return connection;
          },
        );
      } catch (error) {
        if (error instanceof Refusal) why = WHY_WITHDRAWN[error.reason];
        withdraw();
        if (!(error instanceof LostAgent)) throw error;
      } finally {
        signal.removeEventListener("abort", withdraw);
      }
    }
  }

  /** Resolves once there is a socket. @param {AbortSignal} signal */
  async #socket(signal) {
    signal.throwIfAborted();
    if (this.#link.isOpen) return;
    let wake = () => {};
    await unless(signal, new Promise((resolve) => this.#waiting.add((wake = () => resolve(true))))).finally(() =>
      this.#waiting.delete(wake),
    );
  }

  /** Sends a request that fails if the socket is lost. @param {Message} request */
  request(request) {
    return this.#ask(request, (answer) => answer);
  }

  /**
   * @template T
   * @param {Message} request
   * @param {(answer: Message) => T} read runs before any event that follows the answer
   * @returns {Promise<T>}
   */
  #ask(request, read) {
    return new Promise((resolve, reject) => {
      if (!this.#link.isOpen) return reject(new LostAgent("Twinlog's agent cannot be reached"));
      this.#requests.add(reject);
      this.#link.send(request, (answer) => {
        this.#requests.delete(reject);
        if (answer.error) reject(new Refusal(answer.error));
        else resolve(read(this.#withRights(answer)));
      });
    });
  }

  /**
   * Every line with topics must pass through here, since later ones name them by number.
   * @param {Message} line
   * @returns {Message}
   */
  #withRights(line) {
    if ("topics" in line && line.subscribe)
      this.#topics[line.topics] = { publish: line.publish, subscribe: line.subscribe };
    const { publish, subscribe } = this.#topics[line.topics] ?? line;
    if (!subscribe) return line;
    return {
      ...line,
      rights: { publish: new Topics(publish, line.fillers), subscribe: new Topics(subscribe, line.fillers) },
    };
  }

  /**
   * @param {Connection} connection
   * @param {string} [receipts] those that are still open
   * @param {string} [why] what has ended it, if this broker knows
   * @returns {Promise<unknown> | undefined} resolves once the agent has dealt with its receipts, if it has any
   */
  release(connection, receipts = connection.receipts, why = undefined) {
    if (!connection.isHeld && !connection.endedBy && receipts) {
      connection.receipts = receipts;
      return new Promise((resolve) => (connection.onHandedBack ??= resolve));
    }
    clearTimeout(connection.retry);
    this.#connections.delete(connection.id);
    const request = { op: "release", connection: connection.id, receipts, why };
    return receipts ? this.request(request).catch(() => {}) : void this.#link.send(request);
  }

  /** The agent then releases whatever is left. */
  close() {
    this.#connections.forEach((connection) => clearTimeout(connection.retry));
    this.#lostSocket.abort();
    this.#link.close();
  }

  #onLostSocket() {
    this.#lostSocket.abort();
    for (const connection of this.#connections.values()) {
      clearTimeout(connection.retry);
      connection.isHeld = false;
    }
    this.#requests.forEach((fail) => fail(new LostAgent("Twinlog's agent has gone")));
    this.#requests.clear();
  }

  #catchUp() {
    this.#lostSocket = new AbortController();
    this.#link.send(HELLO);
    this.#sessions.report(this.#lostSocket.signal);
    this.#unresumed = [...this.#connections.values()];
    this.#openResumptions = 0;
    this.#resumeSome();
    this.#waiting.forEach((wake) => wake());
  }

  #resumeSome() {
    while (this.#openResumptions < MOST_OPEN_RESUMPTIONS) {
      const connection = this.#unresumed.pop();
      if (!connection) return;
      if (this.#connections.has(connection.id)) this.#resume(connection, 0);
    }
  }

  /**
   * Only a denial closes the connection, so that an outage drops nobody.
   * @param {Connection} connection
   * @param {number} failures
   */
  #resume(connection, failures) {
    this.#openResumptions++;
    this.#link.send({ op: "resume", ticket: connection.ticket, sharedTopics: true }, (line) => {
      const answer = this.#withRights(line);
      this.#openResumptions--;
      this.#resumeSome();
      connection.isHeld = !answer.error;
      const isAnswered = !answer.error || answer.error.code === "denied";
      if (!this.#connections.has(connection.id) || (connection.onHandedBack && isAnswered)) {
        const released = this.release(connection, connection.isHeld ? connection.receipts : "");
        connection.onHandedBack?.(released);
      } else if (!answer.error) {
        connection.update(answer);
      } else if (answer.error.code === "denied") {
        const keepsWill = ["id_in_use", "kicked"].includes(answer.error.reason);
        connection.end(answer.error.reason, keepsWill ? undefined : { allow: [], deny: [] });
      } else {
        connection.retry = setTimeout(() => this.#resume(connection, failures + 1), 4 * backOffMs(failures));
      }
    });
  }

  /** @param {Message} event */
  #obey(event) {
    const connection = this.#connections.get(event.connection);
    if (event.event === "close") connection?.end(event.why, event.publish);
    else if (event.event === "rights") connection?.update(event);
    else if (event.event === "restored") this.#sessions.report(this.#lostSocket.signal);
    else if (event.event === "moved") this.#sessions.onMoved(event.client);
    else if (event.event === "audit") this.#audit(event, this.#lostSocket.signal);
    else if (event.event === "find") this.#find(event.client, this.#lostSocket.signal);
  }

  /**
   * If the store fails, the broker that asked gets no answer, and tells its client to try again.
   * @param {string} client
   * @param {AbortSignal} lostSocket
   */
  async #find(client, lostSocket) {
    const found = await this.#sessions.find(client).catch(() => undefined);
    if (found && !lostSocket.aborted) this.#link.send({ op: "found", client, ...found });
  }

  /**
   * @param {Message} question
   * @param {AbortSignal} lostSocket
   */
  async #audit({ client, plain = false }, lostSocket) {
    const found = await this.#sessions.audit(client, plain).catch(() => ({ stored: true }));
    if (!lostSocket.aborted) this.#link.send({ op: "audited", client, ...found });
  }
}
