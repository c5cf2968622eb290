// Decides when a session moves to its standby: after silence, or when its gateway advises it.
// docs/reference/protocol.md has the rules. Times are in ms.
import type { GatewayChooser } from "./gateway_chooser.js";
import type { GatewayConnection } from "./gateway_connection.js";
import type * as proto from "./protocol.js";

const PROBE_INTERVAL = 100;
// A first frame has the whole view, in fragments of about this size.
const FRAGMENT_BYTE_COUNT = 8000;
// After the standby's answer the active connection gets this long to answer too, plus the standby's
// round trip and three times its delay.
const MIN_SWITCH_DELAY = 30;
const MAX_SWITCH_DELAY = 750;
// A standby that answers late, and reports that it is the cause, is overloaded. The active gateway
// is then probably only that too, and an activation would lengthen both backlogs.
const BACKLOG_DELAY_FACTOR = 4;
const MAX_BACKLOG_DELAY = 2000;
// The active gateway may have failed, so that delay ends this long after its last progress.
const MAX_BACKLOG_STALL = 4000;
const MAX_HEALTHY_LOG_SILENCE = 50;
const MIN_STANDBY_LEAD = 150;
// A gateway that only waits for the log still sends heartbeats. One that has sent nothing for this
// long may have failed together with the leader, so the standby's log need not be stable yet.
const MIN_FAILURE_SILENCE = 900;
// A standby far from the leader never reports a stable log. It qualifies once the log has answered
// it over this period, which is that of `isLogStable`, and has not answered the active gateway.
const MIN_UNSTABLE_LEAD_DURATION = 1500;
const MAX_RECORDED_GAP = 2000;
const GAP_MEMORY = 5000;
// Gaps raise the timeout above this only after a switch or a late answer of the standby.
const MAX_JITTER_TIMEOUT = 400;
const MAX_TIMELY_ROUND_TRIP = 150;
const LATE_ANSWER_MEMORY = 15_000;
// The client follows no advice to a standby whose delay and round trip are this much higher.
const DELAY_MARGIN = 25;
const MIN_DEPARTURE_INTERVAL = 2000; // Gateways limit the rate of deactivations.
// Spreads the dials that one change of the advice causes.
const MAX_MOVE_DELAY = 3000;
const MIN_MOVE_INTERVAL = 5000;

/** The `detail` of a "switched" event. docs/reference/protocol.md describes each value. */
export type SwitchCause = "closed" | "silence" | "slow" | "advice" | "recovery";

interface StandbyState {
  isProbePending?: boolean;
  dueSwap?: SwitchCause;
  /** Its first progress after the active gateway's latest. */
  firstLeadTime?: number;
  /** Since when the standby has been ahead, and when the client switches if it stays so. */
  lead?: { startTime: number; switchTime: number };
}

function chooseSwitchDelay(active: GatewayConnection, standby: GatewayConnection, hasActiveFailed: boolean): number {
  const stall = standby.receiveTime - active.progressTime;
  const backlog = Math.min(standby.roundTrip, standby.maxDelay);
  // Overload is no log silence. After a failover, the standby's delay is that of the failover.
  const mayBeLate = !hasActiveFailed && active.logSilence < MIN_FAILURE_SILENCE;
  const delay = MIN_SWITCH_DELAY + standby.roundTrip + (mayBeLate ? 3 * standby.maxDelay : 0);
  const backlogDelay = Math.min(BACKLOG_DELAY_FACTOR * backlog, MAX_BACKLOG_DELAY, MAX_BACKLOG_STALL - stall);
  return Math.max(Math.min(delay, MAX_SWITCH_DELAY), backlogDelay);
}

export class SwitchPolicy {
  /** From when the client may follow the advice. */
  moveTime = 0;
  readonly #chooser: GatewayChooser;
  readonly #silenceTimeout: number;
  #standby: StandbyState = {};
  #welcomeByteCount = 0;
  #departureTime = 0; // The client leaves no slow gateway earlier.
  #longestGap = 0; // Between recent messages of the active connection.
  #longestGapExpiryTime = 0;
  #sharedFaultEndTime = 0; // Until then, long gaps may not be due to the active gateway.

  constructor(chooser: GatewayChooser, silenceTimeout: number) {
    this.#chooser = chooser;
    this.#silenceTimeout = silenceTimeout;
  }

  forgetStandby(): void {
    this.#standby = {};
  }

  delayMove(): void {
    this.moveTime = Math.max(this.moveTime, performance.now() + Math.random() * MAX_MOVE_DELAY);
  }

  /** A slow link delivers messages far apart, and another gateway would not do better. */
  recordGap(gap: number, now: number): void {
    if (gap < this.#longestGap && now < this.#longestGapExpiryTime) return;
    this.#longestGap = Math.min(gap, MAX_RECORDED_GAP);
    this.#longestGapExpiryTime = now + GAP_MEMORY;
  }

  /** Doubles the next timeout, so that overloaded gateways do not exchange their clients. */
  recordTimeout(active: GatewayConnection, now: number): void {
    this.recordGap(now - active.progressTime, now);
    this.#sharedFaultEndTime = Math.max(this.#sharedFaultEndTime, now + GAP_MEMORY);
  }

  /** The size of a first frame is the estimate for that of the next connection. */
  recordWelcome(active: GatewayConnection): void {
    this.#welcomeByteCount = Math.min(active.peakByteCount, FRAGMENT_BYTE_COUNT);
  }

  /** `shard` is the character's. */
  recordHeartbeat(
    heartbeat: proto.FromGateway_Heartbeat,
    standby: GatewayConnection,
    active: GatewayConnection | undefined,
    shard: number,
  ): void {
    if (!active) return;
    const state = this.#standby;
    const now = standby.receiveTime;
    if (standby.roundTrip > MAX_TIMELY_ROUND_TRIP)
      this.#sharedFaultEndTime = now + LATE_ANSWER_MEMORY;
    const isUsable = heartbeat.isLogStable && heartbeat.shard === shard;
    const hasActiveFailed = now - active.receiveTime >= MIN_FAILURE_SILENCE && standby.roundTrip <= MAX_TIMELY_ROUND_TRIP &&
      heartbeat.logSilenceMs < MIN_STANDBY_LEAD && heartbeat.shard === shard;
    const leadThreshold = active.progressTime + MIN_STANDBY_LEAD;
    if (state.firstLeadTime === undefined || state.firstLeadTime < leadThreshold || heartbeat.shard !== shard)
      state.firstLeadTime = standby.progressTime;
    const hasLastingLead = standby.progressTime >= state.firstLeadTime + MIN_UNSTABLE_LEAD_DURATION;
    if (!(isUsable || hasActiveFailed || hasLastingLead) || standby.progressTime < leadThreshold) {
      state.lead = undefined;
    } else if (state.isProbePending && !state.lead) {
      state.lead = { startTime: now, switchTime: now + chooseSwitchDelay(active, standby, hasActiveFailed) };
      active.sendPing(shard, 0);
    }
    state.isProbePending = false;
    state.dueSwap = isUsable ? this.#decideSwap(heartbeat, active, standby) : undefined;
  }

  /** Returns the cause of a planned swap that is due. Call it after each message of `active`. */
  takeSwap(active: GatewayConnection): SwitchCause | undefined {
    const cause = this.#standby.dueSwap;
    this.#standby.dueSwap = undefined;
    if (!cause || (cause === "slow" && !active.isSlow)) return undefined;
    this.#departureTime = active.receiveTime + MIN_DEPARTURE_INTERVAL;
    this.moveTime = active.receiveTime + MIN_MOVE_INTERVAL;
    return cause;
  }

  /**
   * Pings the standby while the active gateway makes no progress. Returns a time that is not after
   * `now` only if the client must switch.
   */
  probeStandby(
    active: GatewayConnection,
    standby: GatewayConnection | undefined,
    shard: number,
    now: number,
  ): number {
    if (!standby?.isAuthenticated) return Infinity;
    const state = this.#standby;
    const limit = now < this.#sharedFaultEndTime ? Infinity : MAX_JITTER_TIMEOUT;
    const suspicionTime =
      Math.min(active.receiveTime, active.progressTime + MAX_HEALTHY_LOG_SILENCE) +
      Math.max(this.#silenceTimeout - MIN_SWITCH_DELAY, Math.min(2 * this.#longestGap, limit));
    if (state.lead && state.lead.startTime < suspicionTime) state.lead = undefined;
    if (now < suspicionTime) return suspicionTime;
    if (state.lead) return state.lead.switchTime;
    const isProbeDue =
      standby.getPingTime(0) < suspicionTime || now >= standby.getPingTime(PROBE_INTERVAL);
    if (!state.isProbePending && isProbeDue) {
      state.isProbePending = true;
      // On a slow link, a short answer would overtake the message that the active gateway has sent.
      const isSilent = now - active.receiveTime >= MIN_STANDBY_LEAD;
      const byteCount = active.hasWelcome ? active.peakByteCount : this.#welcomeByteCount;
      standby.sendPing(shard, isSilent ? byteCount : 0);
    }
    return state.isProbePending ? Infinity : standby.getPingTime(PROBE_INTERVAL);
  }

  #decideSwap(
    heartbeat: proto.FromGateway_Heartbeat,
    active: GatewayConnection,
    standby: GatewayConnection,
  ): SwitchCause | undefined {
    const now = standby.receiveTime;
    if (!active.hasWelcome || heartbeat.isLagging || now < this.#departureTime) return undefined;
    if (standby.maxDelay + standby.roundTrip > active.maxDelay + DELAY_MARGIN) return undefined;
    if (active.isSlow && !heartbeat.isSlow) return "slow";
    // A first frame would stall a client whose messages are far apart already.
    const gap = Math.max(this.#longestGap, now - active.receiveTime);
    if (heartbeat.isRecovering || active.isViewStalled || gap > 2 * this.#silenceTimeout || now < this.moveTime)
      return undefined;
    const isAdvised = this.#chooser.isSwapAdvised(active.advertisedAddress, standby.advertisedAddress);
    return isAdvised || active.isMoveAdvised ? "advice" : undefined;
  }
}
