import { ask, byId, number, onSubmit, show, size, tableRow } from "./page.js";

const MOST_FOUND = 20;
const PAGE_ROWS = 5000;
const MOST_TABLES = 10;
const LARGE_BYTES = 2 ** 20;
let registries = [];

const isRegistry = (table) =>
  table.name.endsWith("_clients") && ["id", "broker", "connection"].every((name) => table.columns.some((column) => column.name === name));

// The status counts the rows of memory tables only.
export async function refreshTables({ memory, disk }) {
  const { tables } = await ask("v1/tables");
  registries = tables.filter(isRegistry);
  byId("registry").hidden = registries.length === 0;
  const indexes = (table) => table.indexes.map((index) => index.name + (index.state === "ready" ? "" : ` (${index.state})`));
  const rows = new Map(Object.entries(memory.rows));
  const bytes = new Map(Object.entries({ ...memory.bytesByTable, ...disk?.bytesByTable }));
  const bytesOf = (table) => bytes.get(table.name) ?? 0;
  const cells = (table) => [
    [table.name],
    [table.storage],
    [table.key.join(", ")],
    [indexes(table).join(", ")],
    number(rows.get(table.name)),
    [bytes.has(table.name) ? size(bytesOf(table)) : "–", "number"],
  ];
  // The store's own tables matter only when they are large.
  const largest = tables.filter((table) => !table.name.startsWith("_") || bytesOf(table) > LARGE_BYTES).sort((one, other) => bytesOf(other) - bytesOf(one));
  const shown = byId("all-tables").checked ? largest : largest.slice(0, MOST_TABLES);
  byId("more-tables").hidden = largest.length <= MOST_TABLES;
  byId("tables").replaceChildren(...shown.map((table) => tableRow(cells(table))));
}

async function read(table, step) {
  return (await ask("v1/tx", { read: "local", steps: [{ table: table.name, ...step }] })).results[0];
}

async function* pages(table, where) {
  for (let page = { more: true }; page.more; ) {
    page = await read(table, { op: "scan", limit: PAGE_ROWS, where, after: page.next });
    yield page.rows;
  }
}

async function* brokers() {
  const counts = new Map();
  for (const table of registries) {
    for await (const rows of pages(table)) {
      rows.forEach(({ broker }) => counts.set(broker, (counts.get(broker) ?? 0) + 1));
      yield [...counts.keys()].sort().map((broker) => [[broker], number(counts.get(broker))]);
    }
  }
}

async function* devices() {
  const text = byId("wanted").value;
  const found = [];
  for (const table of registries) {
    const { row } = await read(table, { op: "get", key: { id: text } });
    const byUser = table.columns.some((column) => column.name === "user") ? [{ eq: [{ column: "user" }, text] }] : [];
    for await (const rows of row ? [[row]] : pages(table, { any: [{ startsWith: [{ column: "id" }, text] }, ...byUser] })) {
      found.push(...rows.slice(0, MOST_FOUND - found.length));
      yield found.map((device) => [device.id, device.broker, device.user, device.tenant, device.address].map((value) => [value ?? "–"]));
      if (found.length === MOST_FOUND) return `The first ${MOST_FOUND}`;
    }
  }
}

// These can read every device, so they run only when asked. Each shows what it has so far, and a new run ends the last.
function runOnSubmit(name, search) {
  let latest;
  onSubmit(`${name}-form`, async () => {
    const run = (latest = search());
    byId(name).replaceChildren();
    show(`${name}-note`, "Reading", "note");
    try {
      for (let step = await run.next(); run === latest; step = await run.next()) {
        if (step.done) return show(`${name}-note`, step.value ?? `${byId(name).rows.length} found`);
        byId(name).replaceChildren(...step.value.map(tableRow));
      }
    } catch (error) {
      if (run === latest) show(`${name}-note`, error.message, "bad");
    }
  });
}

runOnSubmit("brokers", brokers);
runOnSubmit("devices", devices);
