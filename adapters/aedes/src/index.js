import { Admissions } from "./admissions.js";
import { Agent } from "./agent.js";
import { keepEachClientsOrder } from "./message-order.js";
import { queueEachMessageOnce } from "./overlapping-filters.js";
import { deliverOvertakenMessages } from "./overtaken-messages.js";
import { hideStamps } from "./sessions.js";
import { RESERVED_ID } from "./stored-topics.js";
import { Wills } from "./wills.js";

/** The brokers of a store obey what they hear on these topics. */
const BETWEEN_BROKERS = /^\$SYS\/(sub|twinlog|[^/]*\/(new|birth|heartbeat|twinlog))(\/|$)/;

/** @import { Broker } from "./admissions.js" */

const UNAVAILABLE = 3;

/** The CONNACK of MQTT 3.1.1 for each reason of a refusal. @type {Record<string, number>} */
const RETURN_CODES = { bad_id: 2, id_in_use: 2, bad_user: 4, limit: 5, will: 5, banned: 5 };

/** @type {typeof import("./types.js").useTwinlog} */
export function useTwinlog(broker, options) {
  if (options.storedClients !== undefined && typeof options.storedClients !== "function") {
    throw new TypeError("options.storedClients must be a function that gives client IDs");
  }
  if (options.formerBrokers !== undefined && !Array.isArray(options.formerBrokers)) {
    throw new TypeError("options.formerBrokers must be an array of names");
  }
  let onReported = () => {};
  /** @type {(error: Error) => void} */
  let onUnsafe;
  /** @type {Promise<void>} */
  const ready = new Promise((resolve, reject) => ([onReported, onUnsafe] = [resolve, reject]));
  /** Why no client may connect, if the store is not this broker's. @type {Error | undefined} */
  let unsafe;
  const agent = new Agent(options, {
    report: (lostSocket) =>
      admissions.sessions.older.report(lostSocket).then(
        (isDone) => isDone && onReported(),
        (error) => onUnsafe((unsafe = error)),
      ),
    audit: (clientId, isPlain) => admissions.audit(clientId, isPlain),
    find: (clientId) => admissions.sessions.older.find(clientId),
    onMoved: (clientId) => admissions.sessions.onMoved(clientId),
  });
  const timeoutMs = options.timeoutMs ?? 15_000;
  queueEachMessageOnce(/** @type {Broker} */ (broker).persistence);
  const wills = new Wills(/** @type {Broker} */ (broker), agent, timeoutMs);
  /** @type {Admissions} */
  const admissions = new Admissions(/** @type {Broker} */ (broker), agent, options, wills, timeoutMs);
  const { preConnect, authenticate, authorizePublish, authorizeSubscribe, authorizeForward } = broker;
  const { rights } = admissions;
  hideStamps(/** @type {Broker} */ (broker).persistence);
  keepEachClientsOrder(/** @type {Broker} */ (broker));
  const close = broker.close.bind(broker);
  /** @type {Promise<void> | undefined} */
  let stopping;
  broker.close = (done) => void (stopping ??= admissions.stop()).then(() => close(done));
  broker.on("closed", () => agent.close());
  broker.on("keepaliveTimeout", (client) => admissions.noteEnd(client, "keep_alive"));

  broker.preConnect = (client, packet, done) => {
    deliverOvertakenMessages(client);
    admissions.onConnect(client, packet);
    preConnect.call(broker, client, packet, (error, passed) => {
      done(error, passed);
      // Aedes leaves that client open until it has read its next packet.
      if (!error && passed !== true) /** @type {any} */ (client).resume();
    });
  };

  broker.authenticate = (client, user, password, done) =>
    authenticate.call(broker, client, user, password, (error, passed) => {
      if (error || !passed) return done(error, passed);
      if (unsafe) return done(Object.assign(unsafe, { returnCode: UNAVAILABLE }), false);
      admissions.admit(client, user ?? "", password?.toString("base64") ?? "").then(
        () => done(null, true),
        (refusal) => done(Object.assign(refusal, { returnCode: RETURN_CODES[refusal.reason] ?? UNAVAILABLE }), false),
      );
    });

  broker.authorizePublish = (client, packet, done) => {
    // A will that a dead broker has left comes with no client, or with the ID's next one. Aedes soon clears a client's own.
    const isLeftBehind = "brokerId" in packet && packet !== /** @type {any} */ (client)?.will;
    const onAnswer = admissions.sessions.receipts.notePublish(client, packet);
    authorizePublish.call(broker, client, packet, (error) => {
      if (onAnswer?.() === false) return done(new Error("the client has left, and will repeat its message"));
      if (error) return done(error);
      if (BETWEEN_BROKERS.test(packet.topic))
        return done(new Error("a client may not publish to the brokers' own topics"));
      const isAllowed = !client || !!rights.get(client)?.publish.include(packet.topic);
      if (isLeftBehind) return wills.sweep(/** @type {any} */ (packet), isAllowed, () => done(null));
      if (client && !isAllowed) admissions.noteEnd(client, "forbidden_topic");
      done(isAllowed ? null : new Error("the client may not publish to this topic"));
    });
  };

  broker.authorizeSubscribe = (client, asked, done) =>
    authorizeSubscribe.call(broker, client, asked, (error, subscription) =>
      done(
        error,
        subscription &&
          !subscription.topic.startsWith(`${RESERVED_ID}/`) &&
          rights.get(client)?.subscribe.include(subscription.topic)
          ? subscription
          : null,
      ),
    );

  // Messages may have been queued for a stored session before its rights changed.
  broker.authorizeForward = (client, packet) =>
    rights.get(client)?.subscribe.include(packet.topic) ? authorizeForward.call(broker, client, packet) : null;

  return { ready };
}
