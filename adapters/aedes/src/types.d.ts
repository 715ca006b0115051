import type { Aedes } from "aedes";

export interface Options {
  /** The path that `twinlog agent --socket` was given. */
  socket: string;
  /** How long a CONNECT waits for the agent, before it is refused as "server unavailable". 15,000 by default. */
  timeoutMs?: number;
  /** Hears when the agent cannot be reached, and when it can again. `console.warn` by default. */
  warn?: (message: string) => void;
  /**
   * Gives the client ID of each session in the store. A store with sessions from before the adapter is safe without it, but
   * clean starts on other brokers then wait for a disk. It has no default, since Aedes's stores have no call for it. One start
   * with it is enough. See journal/bugs/aedes-lists-no-older-sessions.md.
   */
  storedClients?: () => Iterable<string> | AsyncIterable<string> | Promise<Iterable<string>>;
}

export interface Adapter {
  /** Resolves once clean starts on other brokers end all the sessions in this broker's store. It waits out an outage. */
  ready: Promise<void>;
}

/**
 * Makes Twinlog decide who connects to the broker, and to which topics. Call it before the broker serves clients, and after
 * setting any hooks of your own: those run first, and a client must pass both. It ends when the broker is closed.
 */
export function useTwinlog(broker: Aedes, options: Options): Adapter;
