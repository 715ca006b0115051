import { backOffMs, Link } from "./link.js";
import { Topics } from "./topics.js";

/** @import { Message } from "./link.js" */

/** Why the agent did not admit a client. */
export class Refusal extends Error {
  /** @param {{ code: string, reason?: string, message: string }} error */
  constructor({ code, reason, message }) {
    super(message);
    this.reason = reason ?? code;
  }
}

/** An admitted client, with its present rights. */
export class Connection {
  /** Why it must be closed, once it must. @type {string | undefined} */
  endedBy;
  /** Set while its resumption waits to be tried again. @type {NodeJS.Timeout | undefined} */
  retry;

  /**
   * @param {Message} admission
   * @param {() => void} close
   */
  constructor(admission, close) {
    /** @type {string} */
    this.id = admission.connection;
    /** @type {string} */
    this.broker = admission.broker;
    /** The brokers whose stored sessions a clean start has ended. @type {string[]} */
    this.staleOn = admission.staleOn;
    /** @type {string} */
    this.ticket = admission.ticket;
    this.publish = new Topics(admission.publish);
    this.subscribe = new Topics(admission.subscribe);
    this.close = close;
    this.onRights = () => {};
  }

  /** @param {Message} news */
  update(news) {
    this.ticket = news.ticket;
    this.publish = new Topics(news.publish);
    this.subscribe = new Topics(news.subscribe);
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
  /** Each sends the request of an admission that still has no answer. @type {Set<() => void>} */
  #admissions = new Set();
  /** Each fails another request that still has no answer. @type {Set<(error: Error) => void>} */
  #requests = new Set();
  #sessions;
  #lostSocket = new AbortController();

  /**
   * @param {import("./types.js").Options} options
   * @param {{ report(lostSocket: AbortSignal): void, isStored(clientId: string): Promise<boolean> }} sessions
   */
  constructor({ socket, warn = console.warn }, sessions) {
    this.#sessions = sessions;
    if (!socket) throw new TypeError("options.socket must be the path of the agent's socket");
    this.#link = new Link(socket, {
      warn,
      onOpen: () => this.#catchUp(),
      onFailure: () => this.#onLostSocket(),
      onEvent: (event) => this.#obey(event),
    });
  }

  /**
   * Fails with a {@link Refusal}, or if the client has left before it could be sent.
   * @param {Message} fields those of an `admit`
   * @param {() => void} close closes the client's connection
   * @param {() => boolean} hasLeft a client that has left is not sent, since it might displace its own next connection
   * @returns {Promise<Connection>}
   */
  admit(fields, close, hasLeft) {
    return new Promise((resolve, reject) => {
      const send = () => {
        if (hasLeft()) {
          this.#admissions.delete(send);
          return reject(new Error("the client has left"));
        }
        this.#link.send({ op: "admit", ...fields }, (answer) => {
          this.#admissions.delete(send);
          if (answer.error) return reject(new Refusal(answer.error));
          const connection = new Connection(answer, close);
          this.#connections.set(connection.id, connection);
          resolve(connection);
        });
      };
      this.#admissions.add(send);
      send();
    });
  }

  /**
   * Sends a request that fails if the socket is lost.
   * @param {Message} request
   * @returns {Promise<Message>}
   */
  request(request) {
    return new Promise((resolve, reject) => {
      if (!this.#link.isOpen) return reject(new Error("Twinlog's agent cannot be reached"));
      this.#requests.add(reject);
      this.#link.send(request, (answer) => {
        this.#requests.delete(reject);
        if (answer.error) reject(new Refusal(answer.error));
        else resolve(answer);
      });
    });
  }

  /** @param {Connection} connection */
  release(connection) {
    clearTimeout(connection.retry);
    this.#connections.delete(connection.id);
    this.#link.send({ op: "release", connection: connection.id });
  }

  /** The agent then releases whatever is left. */
  close() {
    this.#connections.forEach((connection) => clearTimeout(connection.retry));
    this.#lostSocket.abort();
    this.#link.close();
  }

  #onLostSocket() {
    this.#lostSocket.abort();
    // This only forgets the clients that have left.
    this.#admissions.forEach((send) => send());
    this.#requests.forEach((fail) => fail(new Error("Twinlog's agent has gone")));
    this.#requests.clear();
  }

  #catchUp() {
    this.#lostSocket = new AbortController();
    this.#sessions.report(this.#lostSocket.signal);
    this.#connections.forEach((connection) => this.#resume(connection, 0));
    this.#admissions.forEach((send) => send());
  }

  /**
   * Only a denial closes the connection, so that an outage drops nobody.
   * @param {Connection} connection
   * @param {number} failures
   */
  #resume(connection, failures) {
    clearTimeout(connection.retry);
    this.#link.send({ op: "resume", ticket: connection.ticket }, (answer) => {
      if (!this.#connections.has(connection.id)) {
        this.release(connection);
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
    else if (event.event === "audit") this.#audit(event.client, this.#lostSocket.signal);
  }

  /**
   * @param {string} client
   * @param {AbortSignal} lostSocket
   */
  async #audit(client, lostSocket) {
    const stored = await this.#sessions.isStored(client).catch(() => true);
    if (!lostSocket.aborted) this.#link.send({ op: "audited", client, stored });
  }
}
