// The active and the standby connection of a session.
// docs/reference/protocol.md has the rules. Times are in ms.
import type { MessageInitShape } from "@bufbuild/protobuf";
import { DefaultWebSocket } from "#web_socket";
import { GatewayChooser } from "./gateway_chooser.js";
import { GatewayConnection, type Request, type SocketListener } from "./gateway_connection.js";
import type * as proto from "./protocol.js";
import { RedialSchedule } from "./redial_schedule.js";
import { ResumePoint } from "./resume_point.js";
import { decodeEndReason, type SessionEndReason } from "./session_end.js";
import { type SwitchCause, SwitchPolicy } from "./switch_policy.js";
import { type Credentials, TokenSource } from "./token_source.js";
import type { WebSocketConstructor } from "./web_socket.js";

export interface ConnectionEvent {
  type: "switched" | "active_closed" | "standby_ready" | "standby_closed" | "login_waiting";
  /** The address of the gateway. */
  address: string;
  /** Why the connection closed or the login waits, or the cause of the switch. */
  detail: string;
}

export interface ConnectionOptions extends Credentials {
  /** "ws[s]://HOST[:PORT][/PATH]". The first one used is random. */
  gateways: readonly string[];
  /** An active connection without progress for this long becomes the standby. 290 by default. */
  silenceTimeoutMs?: number;
  /** The browser's by default, or that of the package `ws` in Node. */
  WebSocket?: WebSocketConstructor;
}

/** What the hellos ask for before there is a session. */
interface HelloRequest {
  character?: proto.ToGateway_Hello["character"];
  characterRequest?: MessageInitShape<typeof proto.CharacterRequestSchema>;
}

/** Each method may call closeConnections. */
export interface PairListener {
  getCharacterTick?(): number;
  /** The session moved to another connection, which has none of its inputs. */
  handleActivation?(): void;
  /** Throws if the frame is malformed. */
  handleFrame?(frame: proto.Frame): void;
  handleConnectionEvent?(event: ConnectionEvent): void;
  /** For each heartbeat of a queued login. */
  handleQueueStatus?(status: proto.QueueStatus): void;
  handleCharacters?(list: proto.CharacterList): void;
  endSession(reason: SessionEndReason, detail: string): void;
}

const PROTOCOL_VERSION = 3;
const ACTIVE_PING_INTERVAL = 500;
// A gateway with this delay gets batches of actions every 750 ms. A ping between them would double its messages.
const MIN_OVERLOAD_DELAY = 250;
const OVERLOAD_PING_INTERVAL = 1000;
const STANDBY_PING_INTERVAL = 2000;
const COMPARISON_INTERVAL = 300; // The interval of a standby's pings while the active gateway tells the client to leave.
const ROUND_TRIPS_PER_COMPARISON = 4; // So the pings cost an overloaded standby little.
const CONNECT_TIMEOUT = 2000;
const ABANDON_TIMEOUT = 15_000;
// After it the player waits for the missing standby, so that is dialled like an active connection.
const STALL_TIMEOUT = 1000;
const FAILURE_AVOIDANCE = 10_000;
// Longer than an election. The spread and the growing interval limit the dials in a log outage.
const MIN_TRIAL_STALL = 2000;
const TRIAL_SPREAD = 1500;
const TRIAL_TIMEOUT = 3000;
// A gateway far from the leader never reports a stable log. It becomes the standby if the log has
// answered it this long after both others.
const MIN_TRIAL_LEAD = 1500;
const MAX_TRIAL_INTERVAL = 15_000;
const PARALLEL_DIAL_INTERVAL = 400;
const MAX_PARALLEL_DIAL_COUNT = 4;

// In a hidden tab, Chromium runs a chain of timers only once per minute, and any other timer once
// per second. A message task ends the chain. `callback` may therefore run after clearTimeout.
function startUnnestedTimer(callback: () => void, delay: number) {
  return setTimeout(() => {
    if (!globalThis.document?.hidden) return callback();
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => {
      port1.close();
      callback();
    };
    port2.postMessage(null);
  }, delay);
}

export class GatewayPair implements SocketListener {
  readonly #options: ConnectionOptions;
  readonly #request: HelloRequest;
  readonly #tokens: TokenSource;
  readonly #listener: PairListener;
  readonly #chooser: GatewayChooser;
  readonly #policy: SwitchPolicy;
  readonly #redials = new RedialSchedule();
  readonly #resumePoint = new ResumePoint();
  readonly #refusedAddresses = new Set<string>();
  #active?: GatewayConnection;
  #standby?: GatewayConnection;
  #candidate?: GatewayConnection; // To an advised gateway; it becomes the standby once it answers.
  #nextTrialTime?: number; // Set during a stall.
  #trialEndTime?: number; // Set if the latest candidate is a trial candidate, which needs the log too.
  readonly #parallelDials = new Set<GatewayConnection>(); // The first to answer becomes the trial candidate.
  #parallelDialCount = 0; // In the present silence.
  #parallelDialTime = 0; // The earliest time of the next one.
  #isClosed = false;
  #hasSentHello = false;
  #isCancelling = false;
  #lastSocketError?: string;
  // Not a secret. The time keeps it unique in a game that seeds Math.random.
  readonly #loginId = (Math.random() * 2 ** 32 + Date.now()) >>> 0;
  #proof?: proto.SessionProof;
  #queueProof?: proto.QueueProof;
  #waitCause = ""; // As in the latest heartbeat of the login.
  #shard = 0; // The shard of the character, according to the active gateway.
  #acceptsRedirect = true;
  #isRedirected = false;
  #switchCause: SwitchCause = "closed"; // The cause of the next welcome.
  #faultyAddress?: string; // The gateway that the client last left for a fault.
  #timer?: ReturnType<typeof setTimeout>;
  #timerTime = Infinity;

  constructor(options: ConnectionOptions, request: HelloRequest, listener: PairListener) {
    this.#options = { ...options };
    this.#request = request;
    this.#listener = listener;
    this.#chooser = new GatewayChooser(options.gateways);
    this.#policy = new SwitchPolicy(this.#chooser, options.silenceTimeoutMs ?? 290);
    // A running session ends only if its active connection needs the token too.
    this.#tokens = new TokenSource(options, (error) => {
      if (error && !this.#proof) listener.endSession("token_rejected", error);
      else this.checkConnections();
    });
  }

  get activeAddress(): string | undefined {
    return this.#active?.isAuthenticated ? this.#active.address : undefined;
  }

  get standbyAddress(): string | undefined {
    return this.#standby?.isAuthenticated ? this.#standby.address : undefined;
  }

  /** The active connection, while it has received only a part of a message. */
  get reassemblingConnection(): GatewayConnection | undefined {
    return this.#active?.isReassembling ? this.#active : undefined;
  }

  /** Returns the detail of a timeout with its possible cause, such as an untrusted certificate. */
  appendSocketError(detail: string): string {
    if (this.#waitCause) return `${detail}; ${this.#waitCause}`;
    return this.#lastSocketError ? `${detail}; last socket error: ${this.#lastSocketError}` : detail;
  }

  /** Call it once for each welcome. */
  takeSwitchCause(): SwitchCause {
    const cause = this.#switchCause;
    this.#switchCause = "closed";
    return cause;
  }

  /** Sends on the active connection, if there is one. */
  sendRequest(request: Request): void {
    this.#active?.sendRequest(request);
  }

  /** Ends the session if no gateway has had a hello. Otherwise each connection repeats the cancellation until a gateway confirms it. */
  cancelLogin(): void {
    this.#isCancelling = true;
    if (this.#hasSentHello) this.sendRequest({ case: "logout", value: { isImmediate: true } });
    else this.#endCancelledLogin();
  }

  /** Final: nothing is dialled afterwards. */
  closeConnections(): void {
    this.#isClosed = true;
    clearTimeout(this.#timer);
    this.#tokens.cancelRenewal();
    this.#closeParallelDials();
    for (const connection of [this.#active, this.#standby, this.#candidate]) connection?.close();
    this.#active = this.#standby = this.#candidate = undefined;
  }

  handleConnect(connection: GatewayConnection): void {
    connection.restartTimeout();
    connection.sendRequest(this.#makeHello());
    this.#hasSentHello = true;
    if (connection === this.#active && this.#proof) this.#activateConnection(connection);
    if (this.#isCancelling) this.cancelLogin();
    this.checkConnections();
  }

  handleMessage(connection: GatewayConnection, data: unknown): void {
    if (this.#parallelDials.delete(connection)) {
      this.#candidate?.close();
      this.#candidate = connection;
      this.#trialEndTime = performance.now() + TRIAL_TIMEOUT;
    }
    try {
      if (connection === this.#active) this.#handleActiveMessage(connection, data);
      else this.#handleStandbyMessage(connection, data);
    } catch (error) {
      const detail = `the gateway sent a malformed message: ${String(error)}`;
      if (connection === this.#active) this.#listener.endSession("protocol_error", detail);
      else this.#dropConnection(connection, detail);
    }
    this.checkConnections();
  }

  handleDisconnect(connection: GatewayConnection, errorMessage?: string): void {
    if (errorMessage) this.#lastSocketError = `${connection.address}: ${errorMessage}`;
    this.#dropConnection(connection, "the connection ended");
    this.checkConnections();
  }

  /** Dials, pings and switches as is due, and schedules its own next call. */
  checkConnections(): void {
    const now = performance.now();
    let deadline = Math.min(this.#checkStandby(now), this.#checkActive(now), this.#checkParallelDials(now));
    this.#checkCandidate(now);
    if (this.#isClosed) return;
    const active = this.#active?.advertisedAddress ?? "";
    const needsStandby = this.#proof && !this.#standby && this.#chooser.hasAlternative(active);
    if ((!this.#active || needsStandby) && !this.#tokens.isPending) {
      if (now >= this.#getDialTime()) this.#dialMissingConnection(active, now);
      deadline = Math.min(deadline, this.#getDialTime(), now + CONNECT_TIMEOUT);
    }
    if (deadline >= this.#timerTime) return;
    clearTimeout(this.#timer);
    this.#timerTime = deadline;
    const handleTimeout = () => {
      this.#timerTime = Infinity;
      this.checkConnections();
    };
    this.#timer = startUnnestedTimer(handleTimeout, Math.max(0, Math.ceil(deadline - now)));
  }

  #endCancelledLogin(): void {
    this.#listener.endSession("logged_out", "the login was cancelled");
  }

  #makeHello(redundancyKey?: bigint): Request {
    const value = {
      protocolVersion: PROTOCOL_VERSION,
      acceptsPartialWorldFields: true,
      token: new TextEncoder().encode(this.#tokens.token),
      ...(!this.#proof && { ...this.#request, queueProof: this.#queueProof }),
      session: this.#proof,
      loginId: this.#proof ? 0 : this.#loginId,
      followsAdvice: true,
      acceptsRedirect: !this.#proof && this.#acceptsRedirect,
      redundancyKey,
    };
    return { case: "hello", value };
  }

  #activateConnection(connection: GatewayConnection): void {
    const characterTick = BigInt(this.#listener.getCharacterTick?.() ?? 0);
    const value = { ...this.#resumePoint.getPositions(), shard: this.#shard, characterTick };
    connection.restartTimeout();
    connection.sendRequest({ case: "activate", value });
    this.#listener.handleActivation?.();
  }

  #handleActiveMessage(active: GatewayConnection, data: unknown): void {
    if (!active.isAuthenticated) this.#redials.recordAnswer(active.dialTime, performance.now());
    const { receiveTime: previousTime, logSilence: previousSilence } = active;
    const message = active.readMessage(data);
    this.#policy.recordGap(active.receiveTime - previousTime, active.receiveTime);
    if (active.logSilence < previousSilence)
      this.#policy.recordGap(previousSilence, active.receiveTime);
    if (!message || (this.#isCancelling && message.case !== "advice" && message.case !== "close")) return;
    if (message.case === "frame") {
      const { welcome } = message.value;
      this.#resumePoint.recordFrame(message.value);
      if (welcome) {
        // The standby's hello has the former proof, whose activation would need shard 0.
        if (this.#standby && this.#proof?.renewal !== welcome.session?.renewal) {
          this.#standby.close();
          this.#standby = undefined;
          this.#policy.forgetStandby();
        }
        this.#proof = welcome.session;
        this.#tokens.recordAcceptance();
        this.#policy.recordWelcome(active);
        this.#redials.timeoutCount = 0;
        this.#redials.restartBackoff();
      }
      this.#listener.handleFrame?.(message.value);
    } else if (message.case === "advice") {
      const { addresses, senderAddress } = message.value;
      active.advertisedAddress = this.#chooser.getConfiguredSpelling(senderAddress);
      this.#chooser.installAdvice(addresses);
      const isMove = (addresses[0] ?? senderAddress) !== senderAddress;
      if (!isMove) this.#policy.delayMove();
      this.#isRedirected = !this.#proof && this.#acceptsRedirect && isMove;
      this.#acceptsRedirect = false;
      if (this.#isRedirected && this.#redials.hasSlowAnswer) this.#chooser.clearAvoidance();
    } else if (message.case === "heartbeat" && !this.#proof) {
      this.#tokens.recordAcceptance();
      active.sendPing(this.#shard); // A login that replaces another one waits for an acknowledgement.
      if (message.value.queue) this.#handleQueueStatus(message.value.queue);
      this.#handleAwaitedCharacter(message.value.awaitedCharacter, active.address);
    } else if (message.case === "characters") {
      this.#listener.handleCharacters?.(message.value);
    } else if (message.case === "redundancyOffer") {
      active.openRedundantConnection(this.#makeHello(message.value.key));
    } else if (message.case === "close") {
      const reason = decodeEndReason(message.value.reason);
      const isRenewing = reason === "token_rejected" && !message.value.isFinal &&
        (this.#proof ? this.#tokens.renewSessionToken() : this.#tokens.renewToken());
      if (!reason || isRenewing) this.#dropConnection(active, message.value.detail);
      else if (this.#isCancelling) this.#endCancelledLogin();
      else this.#listener.endSession(reason, message.value.detail);
      return;
    }
    // The standby links to the character's shard before it is needed.
    if (active.hasWelcome && active.shard !== this.#shard) {
      this.#shard = active.shard;
      this.#standby?.sendPing(this.#shard);
    }
    // Right after a frame, the new gateway has almost a whole slot until the next one.
    const cause = this.#policy.takeSwap(active);
    if (cause) this.#swapConnections(cause);
  }

  #handleAwaitedCharacter(character: bigint, address: string): void {
    const detail = character ? `character ${character} is still online in a district that does not answer` : "";
    if (detail === this.#waitCause) return;
    this.#waitCause = detail;
    if (detail) this.#listener.handleConnectionEvent?.({ type: "login_waiting", address, detail });
  }

  #handleQueueStatus(status: proto.QueueStatus): void {
    this.#queueProof = status.proof;
    this.#redials.timeoutCount = 0;
    this.#redials.restartBackoff();
    this.#listener.handleQueueStatus?.(status);
  }

  // `standby` may also be the candidate, so wrong advice costs no redundancy.
  #handleStandbyMessage(standby: GatewayConnection, data: unknown): void {
    const wasReady = standby.isAuthenticated;
    const message = standby.readMessage(data);
    if (!message) return;
    if (message.case !== "heartbeat") {
      if (message.case === "close" && decodeEndReason(message.value.reason) === "token_rejected")
        this.#tokens.renewStandbyToken();
      this.#dropConnection(standby, message.case === "close" ? message.value.detail : "", wasReady);
      return;
    }
    if (standby === this.#candidate) {
      if (this.#trialEndTime !== undefined && !this.#evaluateTrial(standby, message.value)) return;
      this.#candidate = undefined;
      // The former standby may have taken over meanwhile, at the same gateway.
      if (!this.#active || (!this.#trialEndTime && this.#active.advertisedAddress === standby.address))
        return standby.close();
      this.#standby?.close();
      this.#standby = standby;
      this.#policy.forgetStandby();
    }
    this.#policy.recordHeartbeat(message.value, standby, this.#active, this.#shard);
    if (wasReady) return;
    this.#redials.recordStandbyAnswer(standby.dialTime, standby.receiveTime);
    this.#tokens.recordAcceptance();
    this.#redials.restartBackoff();
    if (standby.shard !== this.#shard) standby.sendPing(this.#shard);
    this.#listener.handleConnectionEvent?.({
      type: "standby_ready",
      address: standby.address,
      detail: "",
    });
  }

  // Call it before the standby takes over.
  #recordSwitch(cause: SwitchCause): void {
    const isPlanned = cause === "advice";
    const isReturn = isPlanned && this.#standby?.advertisedAddress === this.#faultyAddress;
    this.#switchCause = isReturn ? "recovery" : cause;
    this.#faultyAddress = isPlanned || !this.#proof ? undefined : this.#active?.advertisedAddress;
  }

  // Both connections stay open.
  #swapConnections(cause: SwitchCause): void {
    this.#policy.forgetStandby();
    if (!this.#active || !this.#standby?.isAuthenticated) return;
    this.#recordSwitch(cause);
    this.#active.sendDeactivation();
    [this.#active, this.#standby] = [this.#standby, this.#active];
    this.#activateConnection(this.#active);
  }

  // The standby replaces a dropped active connection, even if it is still connecting.
  #dropConnection(
    dropped: GatewayConnection,
    detail: string,
    wasReady = dropped.isAuthenticated,
  ): void {
    const { address } = dropped;
    if (!dropped.isConnected) this.#redials.recordFailure(performance.now());
    dropped.close();
    if (this.#isRedirected) this.#redials.restartBackoff();
    else this.#chooser.avoidGateway(dropped.advertisedAddress, FAILURE_AVOIDANCE);
    this.#isRedirected = false;
    if (this.#parallelDials.delete(dropped)) return;
    if (dropped === this.#candidate) {
      this.#candidate = undefined;
      return;
    }
    this.#policy.forgetStandby();
    if (dropped === this.#standby) {
      this.#standby = undefined;
      if (wasReady)
        this.#listener.handleConnectionEvent?.({ type: "standby_closed", address, detail });
      return;
    }
    this.#recordSwitch("closed");
    [this.#active, this.#standby] = [this.#standby, undefined];
    if (this.#active?.isConnected) this.#activateConnection(this.#active);
    if (dropped.hasWelcome) this.#redials.restartBackoff();
    if (!this.#active && this.#redials.attemptCount < this.#options.gateways.length)
      this.#redials.skipDelay();
    if (dropped.hasWelcome)
      this.#listener.handleConnectionEvent?.({ type: "active_closed", address, detail });
  }

  #dialMissingConnection(active: string, now: number): void {
    const address = this.#chooser.chooseAddress(active, this.#redials.attemptCount > 0);
    const connection = this.#dialGateway(address);
    if (this.#active) this.#standby = connection;
    else this.#active = connection;
    this.#redials.recordDial(now);
  }

  // The constructor of WebSocket throws for an address that the page may not use, such as ws:// on HTTPS.
  #dialGateway(address: string): GatewayConnection | undefined {
    try {
      return new GatewayConnection(address, this.#options.WebSocket ?? DefaultWebSocket, this);
    } catch (error) {
      this.#chooser.avoidGateway(address, Infinity);
      this.#refusedAddresses.add(address);
      if (!this.#proof && this.#options.gateways.every((other) => this.#refusedAddresses.has(other))) {
        const detail = `no gateway can be dialled; ${address}: ${String(error)}`;
        queueMicrotask(() => this.#listener.endSession("login_timeout", detail));
      }
      return undefined;
    }
  }

  #getDialTime(): number {
    const active = this.#active;
    const isServed = active?.isAuthenticated && performance.now() - active.progressTime < STALL_TIMEOUT;
    return this.#redials.getDialTime(isServed ?? false);
  }

  #getConnectTimeout(connection: GatewayConnection): number {
    const factor = this.#redials.getTimeoutFactor(this.#options.gateways.length);
    const timeout = CONNECT_TIMEOUT * factor;
    if (connection.isConnected) return timeout;
    return timeout + this.#redials.getBrowserDelay(connection.receiveTime);
  }

  #getAbandonTime(connection: GatewayConnection): number {
    const { receiveTime, isAuthenticated } = connection;
    return receiveTime + (isAuthenticated ? ABANDON_TIMEOUT : this.#getConnectTimeout(connection));
  }

  // Returns its next deadline, as does #checkStandby.
  #checkActive(now: number): number {
    const active = this.#active;
    if (!active) return Infinity;
    // Before the login there is no standby, so a gateway without the log is left for the next one.
    const canRotate = !this.#proof && this.#chooser.hasAlternative(active.advertisedAddress);
    const abandonTime = canRotate
      ? active.progressTime + this.#getConnectTimeout(active)
      : this.#getAbandonTime(active);
    const switchTime = this.#policy.probeStandby(
      active,
      this.#standby,
      this.#shard,
      now,
    );
    if (now >= Math.min(abandonTime, switchTime)) {
      this.#policy.recordTimeout(active, now);
      this.#chooser.avoidGateway(active.advertisedAddress, FAILURE_AVOIDANCE);
      if (now < abandonTime) {
        this.#swapConnections("silence");
      } else {
        ++this.#redials.timeoutCount;
        this.#dropConnection(active, "the gateway or its link to the log is silent");
      }
      return now;
    }
    const interval = active.maxDelay >= MIN_OVERLOAD_DELAY ? OVERLOAD_PING_INTERVAL : ACTIVE_PING_INTERVAL;
    if (now >= active.getPingTime(interval)) active.sendPing(this.#shard);
    return Math.min(abandonTime, switchTime, active.getPingTime(interval));
  }

  #checkStandby(now: number): number {
    const standby = this.#standby;
    if (!standby) return Infinity;
    // A second connection to the active gateway serves only to replace a silent one.
    if (standby.address === this.#active?.address && now - this.#active.receiveTime < MIN_TRIAL_STALL) {
      this.#dropConnection(standby, "", false);
      return Infinity;
    }
    if (now >= this.#getAbandonTime(standby)) {
      this.#dropConnection(standby, "the gateway is silent");
      return Infinity;
    }
    const comparisonInterval = Math.max(COMPARISON_INTERVAL, ROUND_TRIPS_PER_COMPARISON * standby.roundTrip);
    const isComparing = (this.#active?.isSlow || this.#active?.isMoveAdvised) && !standby.isPingPending;
    const interval = Math.min(isComparing ? comparisonInterval : Infinity, STANDBY_PING_INTERVAL);
    if (now >= standby.getPingTime(interval)) standby.sendPing(this.#shard);
    return Math.min(this.#getAbandonTime(standby), standby.getPingTime(interval));
  }

  // The active connection's pings cause enough calls.
  #checkCandidate(now: number): void {
    if (this.#candidate) {
      if (now >= this.#getAbandonTime(this.#candidate)) {
        this.#dropConnection(this.#candidate, "");
      } else if (now >= (this.#trialEndTime ?? Infinity)) {
        this.#candidate.close();
        this.#candidate = undefined;
      } else if (this.#trialEndTime && now >= this.#candidate.getPingTime(COMPARISON_INTERVAL)) {
        this.#candidate.sendPing(this.#shard);
      }
      return;
    }
    this.#trialEndTime = undefined;
    this.#startTrialIfDue(now);
    if (!this.#candidate && this.#active && this.#standby && now >= this.#policy.moveTime) {
      const address = this.#chooser.findAdvisedGateway(this.#active.advertisedAddress);
      if (!address || address === this.#standby.advertisedAddress) return;
      this.#candidate = this.#dialGateway(address);
    }
  }

  // Returns for how long neither the active gateway nor the standby has advanced `time`, or 0 while a standby is being dialled.
  #getStallDuration(now: number, time: "progressTime" | "receiveTime" = "progressTime"): number {
    const [active, standby] = [this.#active, this.#standby];
    if (!active || !this.#proof) return 0;
    if (!standby) return active.isAuthenticated && !this.#chooser.hasAlternative(active.advertisedAddress) ? now - active[time] : 0;
    return standby.isAuthenticated ? now - Math.max(active[time], standby[time]) : 0;
  }

  // During a stall, dials the other gateways in turn, each as a trial candidate.
  #startTrialIfDue(now: number): void {
    const stallDuration = this.#getStallDuration(now);
    if (stallDuration < MIN_TRIAL_STALL) {
      this.#nextTrialTime = undefined;
      return;
    }
    this.#nextTrialTime ??= now + Math.random() * TRIAL_SPREAD;
    if (now < this.#nextTrialTime) return;
    this.#nextTrialTime = now + Math.min(stallDuration, MAX_TRIAL_INTERVAL) * (1 + Math.random() / 2);
    this.#candidate = this.#dialTrialGateway(now);
    if (this.#candidate) this.#trialEndTime = now + TRIAL_TIMEOUT;
  }

  // While both gateways are silent, dials further ones without awaiting an answer, since more of them may have
  // failed together. Gateways without the log still send heartbeats, so an outage of the log causes no such dial.
  // Returns its next deadline.
  #checkParallelDials(now: number): number {
    const silence = this.#getStallDuration(now, "receiveTime");
    if (silence < MIN_TRIAL_STALL) {
      this.#closeParallelDials();
      this.#parallelDialCount = 0;
      return silence > 0 ? now + MIN_TRIAL_STALL - silence : Infinity;
    }
    if (now >= this.#parallelDialTime + TRIAL_TIMEOUT) this.#closeParallelDials();
    if (this.#parallelDialCount === MAX_PARALLEL_DIAL_COUNT || this.#candidate?.isAuthenticated) return Infinity;
    if (now < this.#parallelDialTime) return this.#parallelDialTime;
    const dial = this.#dialTrialGateway(now);
    if (!dial) return Infinity;
    this.#parallelDials.add(dial);
    ++this.#parallelDialCount;
    this.#nextTrialTime = now + MIN_TRIAL_STALL + Math.random() * TRIAL_SPREAD;
    return (this.#parallelDialTime = now + PARALLEL_DIAL_INTERVAL);
  }

  #closeParallelDials(): void {
    for (const dial of this.#parallelDials) dial.close();
    this.#parallelDials.clear();
  }

  // Dials the gateways in turn, except those to which a connection is open. Silent connections may have lost only
  // their own path, so their gateways come last.
  #dialTrialGateway(now: number): GatewayConnection | undefined {
    const chooseAddress = (...connections: (GatewayConnection | undefined)[]) =>
      this.#chooser.chooseOtherAddress([
        ...connections.flatMap((used) => (used ? [used.address, used.advertisedAddress] : [])),
        ...this.#refusedAddresses,
      ]);
    const dials = [this.#candidate, ...this.#parallelDials];
    const isSilent = this.#getStallDuration(now, "receiveTime") >= MIN_TRIAL_STALL;
    const address = chooseAddress(this.#active, this.#standby, ...dials) ?? (isSilent ? chooseAddress(...dials) : undefined);
    return address ? this.#dialGateway(address) : undefined;
  }

  // Returns whether the trial candidate may replace the standby.
  #evaluateTrial(candidate: GatewayConnection, heartbeat: proto.FromGateway_Heartbeat): boolean {
    const now = candidate.receiveTime;
    const hasShard = candidate.shard === this.#shard;
    const lacksLog = hasShard && candidate.logSilence >= MIN_TRIAL_STALL;
    if (this.#getStallDuration(now) < MIN_TRIAL_STALL || lacksLog) {
      this.#trialEndTime = now;
      return false;
    }
    const hasLead = this.#getStallDuration(now) - candidate.logSilence >= MIN_TRIAL_LEAD;
    if (!hasShard || !(heartbeat.isLogStable || hasLead)) return false;
    // Otherwise the advice would restore the former standby before the switch.
    if (this.#standby) this.#chooser.avoidGateway(this.#standby.advertisedAddress, FAILURE_AVOIDANCE);
    this.#policy.delayMove();
    return true;
  }
}
