import { createConnection } from "node:net";

/**
 * @typedef {Record<string, any>} Message one line of the protocol in docs/agent.md
 * @typedef {{ onOpen(): void, onFailure(): void, onEvent(event: Message): void, warn(message: string): void }} LinkListener
 */

/** A random pause that grows from 20 ms to a second. @param {number} failures */
export function backOffMs(failures) {
  return Math.min(20 * 2 ** failures, 1000) * (0.5 + Math.random() / 2);
}

/** The socket to the agent. It reconnects until it is closed, and forgets the requests that a lost socket left unanswered. */
export class Link {
  #path;
  #listener;
  #socket;
  /** @type {Map<number, (answer: Message) => void>} */
  #unanswered = new Map();
  #lastId = 0;
  #failures = 0;
  #isClosed = false;
  /** @type {NodeJS.Timeout | undefined} */
  #retry;
  isOpen = false;

  /**
   * @param {string} path
   * @param {LinkListener} listener
   */
  constructor(path, listener) {
    this.#path = path;
    this.#listener = listener;
    this.#socket = this.#connect();
  }

  /**
   * Does nothing while there is no socket. The requests of one turn of the event loop leave together.
   * @param {Message} request
   * @param {(answer: Message) => void} onAnswer
   */
  send(request, onAnswer = () => {}) {
    if (!this.isOpen) return;
    const socket = this.#socket;
    if (!socket.writableCorked) {
      socket.cork();
      setImmediate(() => socket.uncork());
    }
    this.#unanswered.set(++this.#lastId, onAnswer);
    socket.write(JSON.stringify({ id: this.#lastId, ...request }) + "\n");
  }

  close() {
    this.#isClosed = true;
    this.isOpen = false;
    clearTimeout(this.#retry);
    this.#socket.destroy();
  }

  #connect() {
    let problem = "it closed the socket";
    let partial = "";
    return createConnection({ path: this.#path })
      .setEncoding("utf8")
      .on("connect", () => {
        if (this.#failures > 0) this.#listener.warn("Twinlog's agent can be reached");
        this.#failures = 0;
        this.isOpen = true;
        this.#listener.onOpen();
      })
      .on("data", (text) => {
        const lines = (partial + text).split("\n");
        partial = lines.pop() ?? "";
        lines.forEach((line) => this.#receive(JSON.parse(line)));
      })
      .on("error", (error) => (problem = error.message))
      .on("close", () => this.#reconnectLater(problem));
  }

  /** @param {Message} message */
  #receive(message) {
    if (message.event) return this.#listener.onEvent(message);
    const onAnswer = this.#unanswered.get(message.id);
    this.#unanswered.delete(message.id);
    onAnswer?.(message);
  }

  /** @param {string} problem */
  #reconnectLater(problem) {
    this.isOpen = false;
    this.#unanswered.clear();
    if (this.#isClosed) return;
    this.#listener.onFailure();
    if (this.#failures === 0)
      this.#listener.warn(`New clients must wait, since Twinlog's agent cannot be reached: ${problem}`);
    this.#retry = setTimeout(() => {
      this.#socket = this.#connect();
    }, backOffMs(this.#failures++));
  }
}
