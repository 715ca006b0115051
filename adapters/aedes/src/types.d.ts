import type { Aedes } from "aedes";

export interface Options {
  /** The path that `twinlog agent --socket` was given. */
  socket: string;
  /** How long a CONNECT waits for the agent, before it is refused as "server unavailable". 15,000 by default. */
  timeoutMs?: number;
  /** Hears when the agent cannot be reached, when it can again, and of messages that are set aside. `console.warn` by default. */
  warn?: (message: string) => void;
  /**
   * Gives the client ID of each session in the store. The adapter lists Redis, MongoDB and the store in memory by itself. Until a
   * store is listed, other brokers refuse the IDs that have no known owner. See journal/bugs/aedes-lists-no-older-sessions.md.
   */
  storedClients?: () => Iterable<string> | AsyncIterable<string> | Promise<Iterable<string>>;
  /** The `--broker` names that have used this store, and will never use it again. Only a Redis may serve several brokers. */
  formerBrokers?: string[];
}

export interface Adapter {
  /**
   * Resolves once Twinlog knows of the sessions in this broker's store. It waits out an outage. It rejects if the store is another
   * broker's and cannot be shared, and every client is then refused.
   */
  ready: Promise<void>;
}

/**
 * Makes Twinlog decide who connects to the broker, and to which topics. Call it before the broker serves clients, and after
 * setting any hooks of your own: those run first, and a client must pass both. It ends when the broker is closed, and
 * `close` then waits until Twinlog has the devices' open messages of QoS 2.
 */
export function useTwinlog(broker: Aedes, options: Options): Adapter;
