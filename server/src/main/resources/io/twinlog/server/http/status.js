import { refreshActivity } from "./activity.js";
import { ask, byId, show, size, tableRow } from "./page.js";
import { plot, SPAN_MS } from "./plot.js";
import { refreshTables } from "./tables.js";

const PERIOD_MS = 1000;
const NOTICE_MS = 30 * 24 * 3600 * 1000;
const OLD_BACKUP_SECONDS = 26 * 3600;
const isUp = (role) => role === "voter" || role === "leader";
const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
const mebibytes = (bytes) => `${Math.round(bytes / 2 ** 20).toLocaleString("en")} MiB`;
let latest = null;
let samples = [];
let previous = null;

function seatRow(seat, status) {
  const heard = seat.contact === "heard";
  const group = (role, lag) => [
    [role, role === "leader" ? "good" : isUp(role) ? "" : "warn"],
    [heard ? lag.toLocaleString("en") : "–", "number"],
  ];
  return tableRow([
    [seat.name + (seat.name === status.node ? " (this node)" : ""), ""],
    [seat.address + (Object.hasOwn(status.links.racks, seat.name) ? ` in ${status.links.racks[seat.name]}` : ""), ""],
    [seat.contact + (Object.hasOwn(status.troubleBySeat, seat.name) ? `: ${status.troubleBySeat[seat.name]}` : ""), heard ? "" : "bad"],
    ...group(seat.disk, seat.diskLag),
    ...group(seat.memory, seat.memoryLag),
  ]);
}

function showCertificate(expiresAt) {
  byId("tls").hidden = !expiresAt;
  if (!expiresAt) return;
  const leftMs = Date.parse(expiresAt) - Date.now();
  show("certificate", expiresAt.slice(0, "YYYY-MM-DD".length), leftMs < 0 ? "bad" : leftMs < NOTICE_MS ? "warn" : "good");
}

function showDisk(disk) {
  byId("disk-facts").hidden = !disk;
  if (!disk) return;
  const { counts, boundsMicros } = disk.flushes.log;
  const p99 = quantileMs(0.99, boundsMicros, counts);
  show("disk", `${size(disk.freeBytes)} free`, disk.freeBytes < disk.totalBytes / 10 ? "bad" : "good");
  show("disk-note", `of ${size(disk.totalBytes)}; the data takes ${size(disk.usedBytes)}${p99 === null ? "" : `; 99% of flushes within ${p99.toFixed(1)} ms`}`);
}

function showBackups(ageSeconds, isNeeded) {
  const age = (seconds) => (seconds < 120 ? `${seconds} s` : seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`);
  const newest = Math.min(...Object.values(ageSeconds));
  show("backup", newest === Infinity ? "none" : `${age(newest)} old`, isNeeded ? "bad" : newest > OLD_BACKUP_SECONDS ? "warn" : "good");
  show("backup-note", Object.entries(ageSeconds).map(([kind, seconds]) => `${kind} ${age(seconds)}`).join(", "));
}

function showSite(site) {
  const isPaired = Boolean(site) && (Boolean(site.otherSite) || site.role !== "primary");
  byId("site-facts").hidden = !isPaired;
  if (!isPaired) return;
  show("site", site.role, site.problem ? "bad" : site.role === "primary" ? "good" : "warn");
  const notes = [Number.isFinite(site.lagMs) && `${site.lagMs.toLocaleString("en")} ms behind`, site.otherSite && `the other site is ${site.otherSite}`, site.problem];
  show("site-note", notes.filter(Boolean).join("; "));
}

function showStatus(status) {
  const running = status.seats.filter((seat) => seat.contact === "heard");
  const up = running.filter((seat) => isUp(seat.disk) && isUp(seat.memory)).length;
  document.title = `Twinlog ${status.node}`;
  show("node", status.node + (status.replicaSource ? `, a read replica of ${status.replicaSource}` : ""));
  if (!status.ready) show("verdict", "Not ready", "bad");
  else if (status.waitingFor) show("verdict", "Ready, but waiting", "bad");
  else if (status.site && status.site.role !== "primary") show("verdict", `Ready, and takes no writes (${status.site.role})`, "warn");
  else if (up < status.seats.length) show("verdict", "Ready, with seats down", "warn");
  else show("verdict", "Ready", "good");
  const waiting = status.waitingFor || status.integrity.waitingFor;
  show("waiting", waiting);
  byId("waiting").hidden = !waiting;
  show("obstacle", `Restart no node: ${status.restartObstacle}`);
  byId("obstacle").hidden = !status.restartObstacle;
  showCertificate(status.certificateExpiresAt);
  show("lock-manager", status.lockManager?.node ?? "none");
  show("registration", status.lockManager ? `registration ${status.lockManager.registration}` : "");
  show("epoch", status.epoch);
  show("reset", status.reset ? `since ${status.reset.at}: ${status.reset.cause}` : "");
  show("may-lose", status.mayLoseOne ? "yes" : "no", status.mayLoseOne ? "good" : "bad");
  byId("racks").hidden = Object.keys(status.links.racks).length === 0;
  show("may-lose-rack", status.links.mayLoseRack ? "yes" : "no", status.links.mayLoseRack ? "good" : "bad");
  const changing = status.outgoingSeats.length ? `; changing from ${status.outgoingSeats.join(", ")}` : "";
  const voting = up < running.length ? `, ${up} of them voting` : "";
  show("seats-up", `${running.length} of ${status.seats.length} seats running${voting}${changing}`);
  show("memory", mebibytes(status.memory.tableBytes));
  show("memory-note", `of ${mebibytes(status.memory.tableLimitBytes)}; the memory log takes ${mebibytes(status.memory.logBytes)}`);
  showSite(status.site);
  showDisk(status.disk);
  showBackups(status.backupAgeSeconds, status.backupNeeded);
  latest = status;
  byId("seats").replaceChildren(...status.seats.map((seat) => seatRow(seat, status)));
}

// Within a bucket the requests are taken to be spread evenly.
function quantileMs(share, bounds, counts) {
  let rank = share * sum(counts);
  for (const [i, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const low = bounds[i - 1] ?? 0;
      return (low + (((bounds[i] ?? low) - low) * rank) / count) / 1000;
    }
    rank -= count;
  }
  return null;
}

function sample(time, activity) {
  const before = previous;
  previous = activity && { time, ...activity };
  // The counters of two lock managers have nothing to do with each other.
  if (!activity || before?.registration !== activity.registration) return { time };
  const perSecond = (count) => ((count(activity) - count(before)) * 1000) / (time - before.time);
  const { boundsMicros, counts } = activity.latency;
  const recent = counts.map((count, i) => count - before.latency.counts[i]);
  return {
    time,
    succeeded: perSecond((totals) => totals.memoryCommits + totals.diskCommits + totals.reads),
    failed: perSecond((totals) => sum(Object.values(totals.failures))),
    p50: quantileMs(0.5, boundsMicros, recent),
    p99: quantileMs(0.99, boundsMicros, recent),
  };
}

async function refreshStatus() {
  try {
    showStatus(await ask("v1/status"));
    Object.assign(byId("facts"), { hidden: false, className: "" });
    byId("login").hidden = true;
  } catch (error) {
    show("verdict", error.status ? error.message : "This node does not answer", "bad");
    byId("facts").className = "stale";
    byId("login").hidden = error.status !== 401;
  }
}

async function refreshPlots() {
  const activity = await ask("v1/activity").catch(() => null);
  const time = performance.now();
  samples = [...samples.filter((old) => time - old.time < SPAN_MS), sample(time, activity)];
  plot(byId("rate"), samples, ["succeeded", "failed"]);
  plot(byId("latency"), samples, ["p50", "p99"]);
}

async function repeat(action, periodMs = PERIOD_MS) {
  await action();
  setTimeout(repeat, periodMs, action, periodMs);
}

await repeat(refreshStatus);
repeat(refreshPlots);
repeat(() => latest && refreshTables(latest).catch(() => null), 3 * PERIOD_MS);
repeat(() => latest && refreshActivity(), 3 * PERIOD_MS);
