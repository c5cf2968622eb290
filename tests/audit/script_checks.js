// Checks that each handler of world/scripts/rules.lua runs exactly once. Each run emits an event
// with its object's run count, its script version and the token of the action that caused it.
import { parseAction } from "./game_rules.js";
import { convertValue, decodeMessage, decodeValue } from "./schema.js";
import { findFund } from "./script_rules.js";
import { getOrInsert } from "./support.js";

const FOLLOW_UP_EVENTS = new Set(["mail_received", "mail_returned", "timer_fired"]);
// A longer interval between two steps is a stall, of which a clock rate includes only 9 slots.
const MAX_STEP_INTERVAL_MS = 450;

export class ScriptChecks {
  #runCounts = new Map();
  #pendingRuns = new Map(); // By token.
  #logins = new Map();

  constructor(reloads, replay, { report, reportTiming, count, checkDelay, listStateShards }) {
    Object.assign(this, { reloads, replay, reportTiming, count, checkDelay, listStateShards });
    this.report = (text) => report("scripts", text, replay.wallTime);
  }

  // Runs after the transaction is applied.
  checkTransaction(transaction) {
    const { actor, action_sequence, result, operations = [], events = [] } = transaction;
    const action = action_sequence && parseAction(transaction.arguments);
    for (const { change_login } of operations) {
      if (change_login?.nonce) this.#getLogins(change_login.character).loginCount++;
    }
    for (const { name, payload } of events) {
      const fields = decodeValue(payload);
      if (name === "script_error" && action?.type !== "script:fail") {
        this.report(`a handler of ${actor} fails: ${fields.error}`);
      } else if (fields.count) {
        this.#checkRun(name, fields);
      }
    }
    if (action?.type === "script:fail") this.count("failed handler");
    if (action?.type.startsWith("script:") && !result) this.#checkAction(transaction, action);
  }

  // Postpones the game timers of the stepped partition: since its previous step, their clock has run
  // at `clockRate`, a fraction of real time. A timer that was already due is not postponed.
  postponeGameTimers({ shard, partition }, clockRate) {
    const { wallTime, objects } = this.replay;
    for (const pending of this.#pendingRuns.values()) {
      if (pending.clock !== "game") continue;
      const character = objects.get(pending.object);
      if (character.shard !== shard || character.partition !== partition) continue;
      const startTime = Math.max(pending.updateTime, wallTime - MAX_STEP_INTERVAL_MS);
      const dilatedMs = Math.min(wallTime - startTime, (pending.dueTime - startTime) / clockRate);
      if (dilatedMs > 0) pending.dueTime += dilatedMs * (1 - clockRate);
      pending.updateTime = wallTime;
    }
  }

  // A run that is still pending at the end must be in the saved state.
  finish() {
    const { objects, messages } = this.replay;
    const savedTokens = new Set(
      [...messages.values()].map(({ script }) => convertValue(script?.arguments)?.token),
    );
    for (const { server_state } of objects.values()) {
      for (const { key } of decodeMessage("ServerState", server_state).script?.timers ?? [])
        savedTokens.add(key);
    }
    for (const [token, pending] of this.#pendingRuns) {
      if (!savedTokens.has(token)) this.report(`${pending.name} for token ${token} is lost`);
      this.#checkRunDelay(token, pending);
    }
    for (const [id, { loginCount, runCount, loginTime }] of this.#logins) {
      if (runCount < loginCount)
        this.reportTiming(
          "scripts",
          `on_login of ${id} runs ${runCount} times for ${loginCount} logins`,
          loginTime,
        );
    }
  }

  #getLogins(id) {
    return getOrInsert(this.#logins, id, () => ({ loginCount: 0, runCount: 0, isLoggedIn: false }));
  }

  #checkAction({ actor, operations, events = [] }, { type, fields }) {
    const { token, recipient, is_refused, delay_ms, clock } = fields;
    const { wallTime, objects, shard } = this.replay;
    const runs = events.map(({ name, payload }) => `script:${name} ${decodeValue(payload).token}`);
    if (runs.join() !== `${type} ${token}`)
      this.report(`${type} with token ${token} emits [${runs}]`);
    if (type === "script:deposit" || type === "script:withdraw") {
      const { result } = operations.find((operation) => operation.record_result).record_result;
      const [shown, { balance }] = [decodeValue(result.detail), findFund(this.replay)];
      if (shown !== balance)
        this.report(`${type} of ${actor} returns the balance ${shown}, expected ${balance}`);
    } else if (type === "script:mail") {
      if (!objects.get(recipient).layers) this.count("mail to an offline player");
      const [name, object] = is_refused ? ["mail_returned", actor] : ["mail_received", recipient];
      this.#pendingRuns.set(token, { name, object, recipient, sourceShard: shard, dueTime: wallTime });
    } else if (type === "script:start_timer") {
      this.#pendingRuns.set(token, {
        name: "timer_fired",
        object: actor,
        dueTime: wallTime + delay_ms,
        clock,
        updateTime: wallTime,
      });
    }
  }

  #checkRun(name, { object, token, count, version }) {
    const previousCount = this.#runCounts.get(object) ?? 0;
    if (count !== previousCount + 1)
      this.report(`${name} has the run count ${count} of ${object} after ${previousCount}`);
    this.#runCounts.set(object, count);
    this.#checkVersion(name, version);
    if (name === "logged_in" || name === "logged_out") this.#checkPresence(name, object);
    if (!FOLLOW_UP_EVENTS.has(name)) return;
    this.count(name);
    const pending = this.#pendingRuns.get(token);
    this.#pendingRuns.delete(token);
    if (pending?.name !== name || pending.object !== object) {
      this.report(`${name} runs for ${object} and token ${token}, which is not pending`);
      return;
    }
    this.#checkRunDelay(token, pending);
  }

  // The timers of an offline character wait for its login.
  #checkRunDelay(token, { name, object, recipient, sourceShard, dueTime }) {
    const { isLoggedIn, loginTime } = this.#getLogins(object);
    if (name === "timer_fired" && !isLoggedIn) return;
    const startTime = name === "timer_fired" ? Math.max(dueTime, loginTime) : dueTime;
    const { wallTime } = this.replay;
    const listShards = () => [
      ...this.listStateShards(object, startTime, wallTime),
      ...(recipient ? [sourceShard, ...this.listStateShards(recipient, startTime, wallTime)] : []),
    ];
    this.checkDelay("scripts", () => `${name} for token ${token}`, startTime, wallTime, listShards);
  }

  #checkPresence(name, id) {
    const logins = this.#getLogins(id);
    const isLogin = name === "logged_in";
    if (logins.isLoggedIn === isLogin) this.report(`${name} of ${id} repeats`);
    logins.isLoggedIn = isLogin;
    if (!isLogin) return;
    logins.loginTime = this.replay.wallTime;
    if (++logins.runCount > logins.loginCount)
      this.report(`on_login of ${id} runs without a login`);
  }

  #checkVersion(name, version) {
    const { wallTime } = this.replay;
    if (version > 1) this.count("handler after a reload");
    if (!this.reloads[version - 1])
      this.report(`${name} runs version ${version}, which was never applied`);
    const replacementTime = this.reloads[version]?.endTime;
    if (replacementTime < wallTime)
      this.checkDelay(
        "scripts",
        () => `the replacement of version ${version}`,
        replacementTime,
        wallTime,
        () => [0, this.replay.shard],
      );
  }
}
