import { ask, byId, number, show, tableRow } from "./page.js";

const LINES = 5;
const MOST_SLOW_CALLS = 8;
const SHOWN_KEYS = 2;
const text = (value) => [value || "–"];
const long = (value) => [value || "–", "long"];
const who = ({ credential, client }) => text([credential, client].filter(Boolean).join(" "));

function fill(id, rows) {
  byId(id).replaceChildren(...rows.map(tableRow));
}

function showTop(top) {
  const share = (load) => [`${Math.round((100 * load.work) / top.total.work)}%`, "number"];
  const calls = (load) => [share(load), number(load.calls), number(load.lockWaits)];
  const steps = (load) => [share(load), number(load.reads), number(load.writes)];
  fill("top-credentials", top.credentials.map((load) => [...calls(load), text(load.of.credential)]));
  fill("top-clients", top.clients.map((load) => [...calls(load), who(load.of), text(load.of.address)]));
  fill("top-programs", top.programs.map((load) => [...calls(load), text(load.of.credential), long(load.of.program)]));
  fill("top-tables", top.tables.map((load) => [...steps(load), number(load.ranges), text(load.of.table)]));
  fill("top-keys", top.keys.map((load) => [...steps(load), number(load.lockWaits), text(load.of.credential), text(load.of.table), long(load.of.key)]));
  const missing = Object.keys(top.missing);
  const without = missing.length ? `, without ${missing.join(", ")}` : "";
  show("top-note", `The last ten seconds, from ${top.total.samples} samples${without}`, "note");
}

function slowRow(call) {
  const waits = call.waits.filter((wait) => wait.ms >= call.ms / 10).map((wait) => `${wait.cause} ${Math.round(wait.ms)}`);
  const behind = call.blocker ? ` (behind ${who(call.blocker)[0]})` : "";
  const keys = call.keys.slice(0, SHOWN_KEYS).map(({ table, key }) => `${table} ${key}`).join("; ") + (call.keys.length > SHOWN_KEYS ? "; …" : "");
  const time = new Date(call.time).toLocaleTimeString("en-GB");
  const outcome = [call.outcome, call.outcome === "ok" ? "" : "warn"];
  return [[time], number(call.ms), who(call.caller), outcome, long(waits.join(", ") + behind), long(call.program), long(keys)];
}

export async function refreshActivity() {
  try {
    const [top, slow] = await Promise.all([ask(`v1/top?limit=${LINES}`), ask(`v1/slow-calls?limit=${MOST_SLOW_CALLS}`)]);
    showTop(top);
    fill("slow-calls", slow.calls.map(slowRow));
  } catch (error) {
    show("top-note", `Not up to date: ${error.message}`, "bad");
  }
}
