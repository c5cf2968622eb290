// Decides when a session moves to its standby: after silence, on advice, or to even out the load.
// docs/protocol.md has the rules. Times are in ms.
import type { GatewayChooser } from "./gateway_chooser.js";
import type { GatewayConnection } from "./gateway_connection.js";
import type * as proto from "./protocol.js";

const PROBE_INTERVAL = 100;
// After the standby's answer the active connection gets this long to recover.
const SWITCH_DELAY = 100;
const MIN_STANDBY_LEAD = 150;
const MAX_RECORDED_GAP = 2000;
const GAP_MEMORY = 5000;
const MAX_SESSION_RATIO = 1.2;
const SESSION_COUNT_MARGIN = 16;
const REBALANCING_PERIOD = 1500;
const REBALANCING_FRACTION = 0.25;
const OVERLOAD_LEAVE_FRACTION = 0.25;
const OVERLOAD_AVOIDANCE = 30_000;
// Spreads the moves that one change of the advice causes.
const MAX_MOVE_DELAY = 3000;
const MIN_MOVE_INTERVAL = 5000;

export class SwitchPolicy {
  /** A planned swap, to be made right after the active connection's next message. */
  isSwapDue = false;
  /** From when the client may follow the advice. */
  moveTime = 0;
  readonly #chooser: GatewayChooser;
  readonly #silenceTimeout: number;
  #isProbePending = false;
  #standbyGoodTime?: number; // Since when the standby has been the better gateway.
  #rebalancingTime = 0;
  #returnTime = 0; // Until then, session counts don't lead back to an overloaded gateway.
  #longestGap = 0; // Between recent messages of the active connection.
  #longestGapExpiryTime = 0;

  constructor(chooser: GatewayChooser, silenceTimeout: number) {
    this.#chooser = chooser;
    this.#silenceTimeout = silenceTimeout;
  }

  forgetStandby(): void {
    this.isSwapDue = false;
    this.#isProbePending = false;
    this.#standbyGoodTime = undefined;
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

  /** `shard` is the character's. */
  recordHeartbeat(
    heartbeat: proto.FromGateway_Heartbeat,
    standby: GatewayConnection,
    active: GatewayConnection | undefined,
    shard: number,
  ): void {
    const isUsable = active !== undefined && heartbeat.isLogStable && heartbeat.shard === shard;
    const isAhead = isUsable && standby.progressTime >= active.progressTime + MIN_STANDBY_LEAD;
    this.#isProbePending = false;
    this.#standbyGoodTime = isAhead ? (this.#standbyGoodTime ?? standby.receiveTime) : undefined;
    this.isSwapDue =
      isUsable &&
      active.hasWelcome &&
      !heartbeat.isLagging &&
      !heartbeat.isSlow &&
      this.#decideSwap(active, standby);
  }

  /**
   * Pings the standby while the active gateway makes no progress. Returns a time that is not after
   * `now` only if the client must switch.
   */
  probeStandby(
    progressTime: number,
    standby: GatewayConnection | undefined,
    shard: number,
    now: number,
  ): number {
    if (!standby?.isAuthenticated) return Infinity;
    const timeoutTime = progressTime + Math.max(this.#silenceTimeout, 2 * this.#longestGap);
    const suspicionTime = timeoutTime - SWITCH_DELAY - PROBE_INTERVAL / 2;
    if ((this.#standbyGoodTime ?? Infinity) < suspicionTime) this.#standbyGoodTime = undefined;
    if (now < suspicionTime) return suspicionTime;
    if (this.#standbyGoodTime !== undefined) {
      return Math.max(timeoutTime, this.#standbyGoodTime + SWITCH_DELAY);
    }
    const isProbeDue =
      standby.receiveTime < suspicionTime || now >= standby.getPingTime(PROBE_INTERVAL);
    if (!this.#isProbePending && isProbeDue) {
      this.#isProbePending = true;
      standby.sendPing(shard);
    }
    return this.#isProbePending ? Infinity : standby.getPingTime(PROBE_INTERVAL);
  }

  #decideSwap(active: GatewayConnection, standby: GatewayConnection): boolean {
    const now = standby.receiveTime;
    if (active.isViewStalled && !active.isSlow) return false;
    if (
      now >= this.moveTime &&
      this.#chooser.isSwapAdvised(active.advertisedAddress, standby.advertisedAddress)
    ) {
      this.moveTime = now + MIN_MOVE_INTERVAL;
      return true;
    }
    if (now < this.#rebalancingTime) return false;
    this.#rebalancingTime = now + REBALANCING_PERIOD;
    if (active.isSlow) {
      if (Math.random() >= OVERLOAD_LEAVE_FRACTION) return false;
      this.#chooser.avoidGateway(active.advertisedAddress, OVERLOAD_AVOIDANCE);
      this.#returnTime = now + OVERLOAD_AVOIDANCE;
      return true;
    }
    if (this.#chooser.hasAdvice || now < this.#returnTime) return false;
    const count = active.sessionCount;
    if (count <= MAX_SESSION_RATIO * standby.sessionCount + SESSION_COUNT_MARGIN) return false;
    return Math.random() < (REBALANCING_FRACTION * (count - standby.sessionCount)) / 2 / count;
  }
}
