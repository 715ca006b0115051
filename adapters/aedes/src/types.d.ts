import type { Aedes } from "aedes";

export interface Options {
  /** The path that `twinlog agent --socket` was given. */
  socket: string;
  /** How long a CONNECT waits for the agent, before it is refused as "server unavailable". 15,000 by default. */
  timeoutMs?: number;
  /** Hears when the agent cannot be reached, and when it can again. `console.warn` by default. */
  warn?: (message: string) => void;
}

/**
 * Makes Twinlog decide who connects to the broker, and to which topics. Call it before the broker serves clients, and after
 * setting any hooks of your own: those run first, and a client must pass both. It ends when the broker is closed.
 */
export function useTwinlog(broker: Aedes, options: Options): void;
