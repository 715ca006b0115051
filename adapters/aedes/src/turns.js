/** Runs the tasks of each key one after another. */
export class Turns {
  /** @type {Map<string, Promise<unknown>>} */
  #latest = new Map();

  /**
   * @template T
   * @param {string} key
   * @param {() => Promise<T>} task
   */
  take(key, task) {
    const turn = this.#latest.get(key)?.then(task, task) ?? task();
    const forget = () => this.#latest.get(key) === turn && this.#latest.delete(key);
    this.#latest.set(key, turn);
    turn.then(forget, forget);
    return turn;
  }

  /** @param {string} key */
  isTaken(key) {
    return this.#latest.has(key);
  }
}
