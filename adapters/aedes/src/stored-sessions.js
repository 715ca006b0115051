import { Backlogs } from "./backlogs.js";
import { CarriedReceipts } from "./carried-receipts.js";
import { requireWanted } from "./held-packets.js";
import { OlderSessions } from "./older-sessions.js";
import { SessionWrites } from "./session-writes.js";
import { brokersOf, hasQueue, hasSession, isHidden, isStamp, joinStore, stampsIn, stampsOf } from "./sessions.js";
import { StoredClients } from "./stored-clients.js";
import { BACKLOG, topicsOf } from "./stored-topics.js";
import { Turns } from "./turns.js";
import { unless } from "./unless.js";

/**
 * @import { Client } from "aedes"
 * @import { Broker } from "./admissions.js"
 * @import { Agent, Connection } from "./agent.js"
 */

/** Does with each session in a broker's store what Twinlog has decided. The changes of one client ID take turns. */
export class StoredSessions {
  #store;
  #agent;
  #closeAll;
  #turns = new Turns();
  #writes;
  #backlogs;
  #clients;
  older;
  receipts;

  /**
   * @param {Broker} broker
   * @param {Agent} agent
   * @param {import("./types.js").Options} options
   * @param {(id: string) => Promise<void>} closeAll closes the clients that have been let in with an ID
   */
  constructor(broker, agent, options, closeAll) {
    this.#closeAll = closeAll;
    this.#store = broker.persistence;
    this.#agent = agent;
    this.#writes = new SessionWrites(broker, ({ id }) => void closeAll(id));
    this.#backlogs = new Backlogs(broker, this.#writes, options.warn ?? console.warn);
    this.#clients = new StoredClients(this.#store, options.storedClients);
    this.older = new OlderSessions(this.#store, agent, options, this.#clients, (id, stamp) =>
      this.#stampOlder(id, stamp),
    );
    this.receipts = new CarriedReceipts(broker);
  }

  /**
   * Leaves in the store only what the client may resume, with its stamp. The client is to be let in only once Twinlog has recorded
   * that, so a crash neither keeps an old session nor ends the new one. A write to the store is always awaited, since it must not
   * reach the ID's next session.
   * @param {Client} client
   * @param {Connection} connection
   * @param {AbortSignal} signal
   */
  settle(client, connection, signal) {
    return this.#turns.take(client.id, async () => {
      const topics = await unless(signal, topicsOf(this.#store, client.id));
      const isPlainStart = client.clean && topics.length === 0 && !connection.hasSessions;
      const left = isPlainStart ? "" : await this.#obey(client, connection, topics, signal);
      if (!client.clean) return;
      this.#writes.expectCleanStart(client, left);
      this.#clients.delete(client.id);
    });
  }

  /**
   * @param {Client} client
   * @param {Connection} connection
   * @param {string[]} topics what the store has of its ID
   * @param {AbortSignal} signal
   * @returns {Promise<string>} the stamp of the session that it found and left, if any
   */
  async #obey(client, connection, topics, signal) {
    const [store, writes, { id }] = [this.#store, this.#writes, client];
    const requireStillWanted = () => requireWanted(client, signal);
    const [stamp = ""] = stampsIn(topics);
    const { origin } = await unless(signal, this.older.survey());
    const brokers = await unless(signal, joinStore(store, connection.broker));
    // Brokers go on queueing for a session whose subscriptions and stamp their store has lost.
    const isLost =
      topics.length === 0 && [connection.broker, ...brokers].some((name) => connection.staleOn.includes(name));
    if (!stamp && connection.hasSessions) await writes.finishDiscard(id);
    const unstamped = !stamp && (topics.length > 0 || (!isLost && !client.clean && (await hasQueue(store, id))));
    const bare = !!stamp && topics.every(isStamp);
    const verdict = await this.#agent.request({
      op: "judge",
      connection: connection.id,
      stamp,
      unstamped,
      bare,
      brokers,
    });

    const isEnded = isLost || verdict.fate === "ended";
    await this.#closeAll(id);
    requireStillWanted();
    if (isEnded && unstamped && !client.clean) await this.#backlogs.setAllAside(id);
    if (isEnded) await writes.discard(id, stamp, requireStillWanted);
    if (isEnded || (client.clean && stamp)) await Promise.all([this.#backlogs.forget(id), this.receipts.forget(id)]);
    if (!client.clean) {
      requireStillWanted();
      this.#clients.add(id);
      const isOutdated = !isEnded && verdict.fate === "outdated";
      if (isOutdated) await writes.beginAnew(client, stamp, verdict.stamp);
      else await writes.enter(client, isEnded ? [] : topics, verdict.stamp);
      if (isOutdated || (!isEnded && topics.includes(BACKLOG)))
        await this.#backlogs.open(client, verdict.stamp ?? stamp);
    }
    const { receipts } = await this.#agent.request({ op: "record", connection: connection.id, brokers });
    connection.receipts = receipts;
    if (!client.clean) await this.receipts.inherit(client, receipts, origin, !!stamp && topics.every(isHidden));
    // Aedes would end it outside the turn, and so perhaps just before it gets a stamp.
    else if (unstamped && !isEnded) await writes.discard(id, "", requireStillWanted);
    return isEnded ? "" : stamp;
  }

  /**
   * @param {string} id
   * @param {boolean} isPlain whether Twinlog knows neither of its session's stamp nor of its end
   */
  async audit(id, isPlain) {
    const [stamp] = await stampsOf(this.#store, id);
    return { stored: !!stamp || (await hasSession(this.#store, { id }, isPlain)), stamp };
  }

  /**
   * Stops queueing for a session whose device has gone to another broker. If that fails, the device's return or an audit does it.
   * @param {string} id
   */
  onMoved(id) {
    const retire = async () => {
      const [stamp] = await stampsOf(this.#store, id);
      if (!stamp) return;
      const { fate } = await this.#agent.request({
        op: "fate",
        client: id,
        stamp,
        brokers: await brokersOf(this.#store),
      });
      if (fate !== "outdated") return;
      await this.#closeAll(id);
      await this.#writes.retire(id, stamp);
    };
    this.#turns.take(id, retire).catch(() => {});
  }

  /**
   * @param {string} id
   * @param {string} stamp
   */
  #stampOlder(id, stamp) {
    return this.#turns.take(id, async () => {
      const topics = await topicsOf(this.#store, id);
      if (topics.length > 0 && stampsIn(topics).length === 0) await this.#writes.stampOlder(id, topics[0], stamp);
    });
  }
}
