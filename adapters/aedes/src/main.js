#!/usr/bin/env node
// An Aedes broker that uses Twinlog, and keeps its messages in memory.
import { createServer } from "node:net";
import { parseArgs } from "node:util";
import { Aedes } from "aedes";
import { useTwinlog } from "./index.js";

/** @type {(problem: string) => never} */
const fail = (problem) => {
  console.error(`twinlog-aedes: ${problem}\nUsage: twinlog-aedes --socket PATH [--port 1883] [--host 127.0.0.1]`);
  process.exit(2);
};

function readOptions() {
  try {
    return parseArgs({ options: { socket: { type: "string" }, port: { type: "string" }, host: { type: "string" } } })
      .values;
  } catch (error) {
    fail(/** @type {Error} */ (error).message);
  }
}

const { socket, port = "1883", host = "127.0.0.1" } = readOptions();
if (!socket) fail("--socket is missing");
if (!/^\d+$/.test(port) || Number(port) > 65535) fail("--port must be from 0 to 65535");

const broker = await Aedes.createBroker();
/** @type {import("node:events").EventEmitter} */ (broker).on("undelivered", ({ topic, payload }, client) =>
  console.log(JSON.stringify({ undelivered: client, topic, payloadBase64: Buffer.from(payload).toString("base64") })),
);
useTwinlog(broker, { socket });
for (const signal of ["SIGTERM", "SIGINT"]) process.once(signal, () => broker.close(() => process.exit()));
createServer({ noDelay: true }, (connection) => broker.handle(connection))
  .on("error", (error) => fail(error.message))
  .listen({ port: Number(port), host, backlog: 4096 }, () => console.log(`Aedes is listening on ${host}:${port}`));
