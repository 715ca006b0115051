/**
 * @import { Broker } from "./admissions.js"
 * @import { Packet } from "./sessions.js"
 * @typedef {{ topic: string | undefined, onQueued: () => void, onDone: (error?: unknown) => void }} Publication
 */

/** Tells how far Aedes has come with a message. It fills the stored sessions' queues, and then gives the message to its emitter. */
export class Publications {
  #broker;
  /** Those that have yet to reach the emitter, by the count that Aedes gives its copy. @type {Map<number, Publication>} */
  #unqueued = new Map();

  /** @param {Broker} broker */
  constructor(broker) {
    const { mq, persistence: store } = (this.#broker = /** @type {any} */ (broker));
    const emit = mq.emit.bind(mq);
    mq.emit = (/** @type {any} */ packet, /** @type {((error?: unknown) => void) | undefined} */ done) => {
      const publication = packet.brokerId === broker.id && this.#unqueued.get(packet.brokerCounter);
      if (!publication) return emit(packet, done);
      publication.onQueued();
      return emit(packet, (/** @type {unknown} */ error) => {
        publication.onDone(error);
        done?.(error);
      });
    };
    const find = store.subscriptionsByTopic.bind(store);
    // Aedes makes this failure the whole broker's error, and never answers the message's publisher.
    store.subscriptionsByTopic = (/** @type {string} */ topic, /** @type {unknown[]} */ ...rest) => {
      const found = find(topic, ...rest);
      Promise.resolve(found).catch((/** @type {unknown} */ error) => {
        for (const each of this.#unqueued.values()) if (each.topic === topic) each.onDone(error);
      });
      return found;
    };
  }

  /**
   * Call it just before Aedes's `publish`, and give that one's outcome to `onDone`. A failure too settles both promises.
   * @param {Packet} packet
   * @param {() => void} onFailure
   */
  follow({ topic }, onFailure) {
    const count = this.#broker.counter + 1;
    let onQueued = () => {};
    const queued = new Promise((resolve) => (onQueued = () => resolve(this.#unqueued.delete(count))));
    /** @type {(() => void) | undefined} */
    let onEnded;
    const ended = new Promise((resolve) => (onEnded = () => resolve(true)));
    /** Only the first outcome counts: a hook that fails afterwards has undone nothing. @param {unknown} [error] */
    const onDone = (error) => {
      if (error && onEnded) onFailure();
      onQueued();
      onEnded?.();
      onEnded = undefined;
    };
    this.#unqueued.set(count, { topic, onQueued, onDone });
    return { queued, ended, onDone };
  }
}
