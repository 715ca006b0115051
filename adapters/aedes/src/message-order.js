import { errorMonitor } from "node:events";

/**
 * @typedef {object} Line one client's messages that have yet to reach the emitter
 * @property {Set<Place>} places in their order
 * @property {Promise<unknown>} [retained] settles once the last that is retained has gone on to the queues
 * @typedef {object} Place
 * @property {Line} line
 * @property {() => void} [emit] set once the store has done its part
 */

/**
 * Aedes works on all the packets of one read at once, and a message that is retained or queued waits longer for the store than the
 * next. This has each client's messages reach the queues and the emitter in the order in which they came.
 * @param {import("./admissions.js").Broker} broker
 */
export function keepEachClientsOrder(broker) {
  const internals = /** @type {any} */ (broker);
  const [publish, emit] = [internals.publish.bind(broker), internals.mq.emit.bind(internals.mq)];
  /** @type {WeakMap<object, Line>} */
  const lines = new WeakMap();
  /** By the count that Aedes gives its copy. @type {Map<number, Place>} */
  const inTheStore = new Map();

  /** The line of a message that is not retained, for which Aedes looks its subscribers up at once. @type {Line | undefined} */
  let beginning;

  /** @param {Line} line */
  function advance(line) {
    for (const first of line.places) {
      if (!first.emit) return;
      line.places.delete(first);
      first.emit();
    }
    line.retained = undefined;
  }

  /** @param {number} count */
  function giveUp(count) {
    const place = inTheStore.get(count);
    if (!place) return;
    inTheStore.delete(count);
    place.line.places.delete(place);
    advance(place.line);
  }

  internals.publish = (/** @type {any[]} */ ...words) => {
    const [packet, client, done] = words;
    // A packet that has a count keeps it.
    if (!client || typeof client !== "object" || packet.brokerCounter || packet.brokerId) return publish(...words);
    const line = lines.get(client) ?? { places: new Set() };
    if (line.places.size === 0 && !packet.qos && !packet.retain) return publish(...words);
    const count = internals.counter + 1;
    const place = { line };
    lines.set(client, line);
    line.places.add(place);
    inTheStore.set(count, place);
    beginning = packet.qos && !packet.retain ? line : undefined;
    publish(packet, client, (/** @type {unknown} */ error) => {
      if (inTheStore.get(count) === place) giveUp(count);
      done?.(error);
    });
    beginning = undefined;
  };

  const store = internals.persistence;
  const [retain, find] = [store.storeRetained.bind(store), store.subscriptionsByTopic.bind(store)];
  store.storeRetained = (/** @type {any} */ packet, /** @type {unknown[]} */ ...rest) => {
    const write = retain(packet, ...rest);
    const place = packet.qos > 0 && packet.brokerId === broker.id && inTheStore.get(packet.brokerCounter);
    if (!place) return write;
    const inTurn = Promise.allSettled([write, place.line.retained]).then(() => write);
    place.line.retained = Promise.allSettled([inTurn]);
    return inTurn;
  };
  store.subscriptionsByTopic = (/** @type {unknown[]} */ ...words) => {
    const earlier = beginning?.retained;
    beginning = undefined;
    return earlier ? earlier.then(() => find(...words)) : find(...words);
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
