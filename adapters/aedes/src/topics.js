/** @typedef {{ allow: string[] | null, deny: string[] }} Rules */

/** The topics that a connection may publish or subscribe to. */
export class Topics {
  #allow;
  #deny;

  /** @param {Rules} rules */
  constructor({ allow, deny }) {
    this.#allow = allow?.map((filter) => filter.split("/"));
    this.#deny = deny.map((filter) => filter.split("/"));
  }

  /** @param {string} topicOrFilter */
  include(topicOrFilter) {
    if (!this.#allow && this.#deny.length === 0) return true;
    const asked = topicOrFilter.split("/");
    return (
      !this.#deny.some((filter) => overlap(filter, asked)) &&
      (this.#allow?.some((filter) => covers(filter, asked)) ?? true)
    );
  }
}

/**
 * Whether every topic of the second filter is in the first.
 * @param {string[]} wide
 * @param {string[]} narrow
 */
function covers(wide, narrow) {
  if (skipsSystemTopic(wide, narrow)) return false;
  for (const [i, level] of wide.entries()) {
    if (level === "#") return true;
    if (i === narrow.length || narrow[i] === "#" || (level !== "+" && level !== narrow[i])) return false;
  }
  return wide.length === narrow.length;
}

/**
 * Whether some topic is in both filters.
 * @param {string[]} one
 * @param {string[]} other
 */
function overlap(one, other) {
  if (skipsSystemTopic(one, other) || skipsSystemTopic(other, one)) return false;
  for (let i = 0; one[i] !== "#" && other[i] !== "#"; i++) {
    if (i === one.length || i === other.length) return one.length === other.length;
    if (one[i] !== "+" && other[i] !== "+" && one[i] !== other[i]) return false;
  }
  return true;
}

/**
 * In MQTT, no wildcard stands for a first level that begins with `$`.
 * @param {string[]} filter
 * @param {string[]} topic
 */
function skipsSystemTopic(filter, topic) {
  return (filter[0] === "+" || filter[0] === "#") && topic[0].startsWith("$");
}
