import assert from "node:assert/strict";
import { test } from "node:test";
import { Topics } from "../aedes/src/topics.js";

/** Every path of up to so many levels. @type {(levels: string[], depth: number) => string[]} */
const paths = (levels, depth) =>
  depth === 0 ? [] : levels.flatMap((first) => [first, ...paths(levels, depth - 1).map((rest) => `${first}/${rest}`)]);

const topics = paths(["a", "b", "", "$s"], 4);
const filters = paths(["a", "", "$s", "+", "#"], 3).filter((filter) => !filter.includes("#/"));

/** Section 4.7 of MQTT, by another route. @param {string} filter */
function topicsOf(filter) {
  const pattern = filter.replaceAll("$", "\\$").replaceAll("+", "[^/]*").replace("/#", "(/.*)?").replace("#", ".*");
  const matcher = new RegExp(`^${/^[+#]/.test(filter) ? "(?!\\$)" : ""}${pattern}$`);
  return new Set(topics.filter((topic) => matcher.test(topic)));
}

test("a filter passes if all of its topics are allowed, and none is denied", () => {
  const sets = new Map(filters.map((filter) => [filter, topicsOf(filter)]));
  for (const [rule, ruled] of sets) {
    for (const [asked, wanted] of sets) {
      const shared = [...wanted].filter((topic) => ruled.has(topic)).length;
      const isAllowed = new Topics({ allow: [rule], deny: [] }).include(asked);
      assert.equal(isAllowed, shared === wanted.size, `allow ${rule}, ask ${asked}`);
      assert.equal(
        new Topics({ allow: null, deny: [rule] }).include(asked),
        shared === 0,
        `deny ${rule}, ask ${asked}`,
      );
    }
  }
});
