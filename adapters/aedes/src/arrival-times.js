/** @import { Client } from "aedes" */

const LONGEST_HEADER = 5;

/** @param {number} length that of a packet without its fixed header */
const sizeOf = (length) => length + 2 + [1 << 7, 1 << 14, 1 << 21].filter((bound) => length >= bound).length;

/**
 * Tells when each packet of a paused client came, as Aedes parses it later.
 * @param {Client} client
 * @param {(packet: import("./sessions.js").Packet, cameAt: number) => void} note
 * @returns the parser's listener, and a function that leaves out all that comes from then on
 */
export function timeArrivals(client, note) {
  const { conn, _parser: parser } = /** @type {any} */ (client);
  const reads = [{ end: Number(parser._list.length), at: Date.now() }];
  for (const packet of parser._queue ?? []) note(packet, reads[0].at);

  const push = conn.push;
  /** @type {(bytes: Buffer | null, encoding?: string) => boolean} */
  conn.push = (bytes, encoding) => {
    if (bytes) reads.push({ end: reads[reads.length - 1].end + bytes.length, at: Date.now() });
    return push.call(conn, bytes, encoding);
  };

  let [parsed, read] = [0, 0];
  /** @param {import("./sessions.js").Packet & { length: number }} packet */
  function onPacket(packet) {
    parsed += sizeOf(packet.length);
    // The parser may have taken the first packet's header before the count began.
    while (read < reads.length && reads[read].end < parsed - LONGEST_HEADER) read++;
    if (read < reads.length) note(packet, reads[read].at);
    else parser.off("packet", onPacket);
  }
  parser.prependListener("packet", onPacket);
  return { onPacket, stop: () => (conn.push = push) };
}
