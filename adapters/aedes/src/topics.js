/** @typedef {{ allow: string[] | null, deny: string[] }} Rules */

/**
 * @typedef {{ levels: string[], hasGaps: boolean }} Filter
 * @typedef {{ allow: Filter[] | undefined, deny: Filter[] }} Filters
 */

/** A filter has this character and a digit in the place of each name. */
const GAP = "\0";
const GAPS = new RegExp(`${GAP}(\\d)`, "g");

const MOST_KNOWN_FILTERS = 100_000;

/** Connections share what they can, since a fleet has millions of filters and few that differ. @type {Map<string, Filter>} */
const knownFilters = new Map();
/** @type {WeakMap<Rules, Filters>} */
const knownRules = new WeakMap();

/** @param {string} text */
function parse(text) {
  if (knownFilters.size === MOST_KNOWN_FILTERS) knownFilters.clear();
  const filter = knownFilters.get(text) ?? { levels: text.split("/"), hasGaps: text.includes(GAP) };
  knownFilters.set(text, filter);
  return filter;
}

/** The topics that a connection may publish or subscribe to. */
export class Topics {
  #filters;
  #fillers;

  /**
   * @param {Rules} rules
   * @param {string[]} [fillers] the text for each gap
   */
  constructor(rules, fillers) {
    this.#filters = knownRules.get(rules) ?? { allow: rules.allow?.map(parse), deny: rules.deny.map(parse) };
    knownRules.set(rules, this.#filters);
    this.#fillers = fillers;
  }

  /** @param {string} topicOrFilter */
  include(topicOrFilter) {
    const { allow, deny } = this.#filters;
    if (!allow && deny.length === 0) return true;
    const asked = topicOrFilter.split("/");
    return (
      !deny.some((filter) => overlap(this.#fill(filter), asked)) &&
      (allow?.some((filter) => covers(this.#fill(filter), asked)) ?? true)
    );
  }

  /** @param {Filter} filter */
  #fill({ levels, hasGaps }) {
    const fillers = this.#fillers;
    if (!hasGaps || !fillers) return levels;
    return levels.map((level) => (level.includes(GAP) ? level.replace(GAPS, (_, digit) => fillers[digit]) : level));
  }
}

/**
 * Whether every topic of the second filter is in the first.
 * @param {string[]} wide
 * @param {string[]} narrow
 * @returns {boolean}
 */
function covers(wide, narrow) {
  // Every topic has a first level.
  if (narrow[0] === "#") return covers(wide, ["+", "#"]);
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
