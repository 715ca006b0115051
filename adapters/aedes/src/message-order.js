import { errorMonitor } from "node:events";

/**
 * @typedef {object} Place a message that has yet to reach the emitter
 * @property {Set<Place>} line its client's, in their order
 * @property {() => void} [emit] set once the store has done its part
 */

/**
 * Aedes works on all the packets of one read at once, and a message that is retained or queued waits longer for the store than the
 * next. This has each client's messages reach the emitter in the order in which they came.
 * @param {import("./admissions.js").Broker} broker
 */
export function keepEachClientsOrder(broker) {
  const internals = /** @type {any} */ (broker);
  const [publish, emit] = [internals.publish.bind(broker), internals.mq.emit.bind(internals.mq)];
  /** @type {WeakMap<object, Set<Place>>} */
  const lines = new WeakMap();
  /** By the count that Aedes gives its copy. @type {Map<number, Place>} */
  const inTheStore = new Map();

  /** @param {Set<Place>} line */
  function advance(line) {
    for (const first of line) {
      if (!first.emit) return;
      line.delete(first);
      first.emit();
    }
  }

  /** @param {number} count */
  function giveUp(count) {
    const place = inTheStore.get(count);
    if (!place) return;
    inTheStore.delete(count);
    place.line.delete(place);
    advance(place.line);
  }

  internals.publish = (/** @type {any[]} */ ...words) => {
    const [packet, client, done] = words;
    // A packet that has a count keeps it.
    if (!client || typeof client !== "object" || packet.brokerCounter || packet.brokerId) return publish(...words);
    const line = lines.get(client) ?? new Set();
    if (line.size === 0 && !packet.qos && !packet.retain) return publish(...words);
    const count = internals.counter + 1;
    const place = { line };
    lines.set(client, line.add(place));
    inTheStore.set(count, place);
    publish(packet, client, (/** @type {unknown} */ error) => {
      if (inTheStore.get(count) === place) giveUp(count);
      done?.(error);
    });
  };

  internals.mq.emit = (/** @type {any} */ packet, /** @type {unknown} */ done) => {
    const place = packet.brokerId === broker.id && inTheStore.get(packet.brokerCounter);
    if (!place) return emit(packet, done);
    inTheStore.delete(packet.brokerCounter);
    place.emit = () => emit(packet, done);
    advance(place.line);
    return internals.mq;
  };

  // After one kind of failure of the store, Aedes says nothing more of its message.
  internals.on(errorMonitor, () => [...inTheStore.keys()].forEach(giveUp));
}
