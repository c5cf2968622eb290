// One login of a player, as docs/reference/protocol.md specifies it. It records everything that it sends and
// receives, before any filtering.
import { Connection } from "./connection.js";
import { decodeMessage, encodeMessage } from "./schema.js";
import { getTime } from "./support.js";
import { ViewDecoder } from "./view_decoder.js";

const ACTION_WINDOW = 64;
const LOGIN_SILENCE_TIMEOUT_MS = 1000;
const SWITCH_TIMEOUT_MS = 400;
const STANDBY_SILENCE_TIMEOUT_MS = 15_000;
const STANDBY_ADVANTAGE_MS = 150;
const ADVISED_SWITCH_INTERVAL_MS = 5000;
const FAILURE_EXPIRY_MS = 10_000;

export function applyItemChanges(items, changes) {
  for (const id of changes?.removals ?? []) items.delete(id);
  for (const item of changes?.upserts ?? []) items.set(item.id, item);
}

// Returns the log index of each shard that `frame` names.
export function getPositions({ index, positions = [] }) {
  const entries = positions.map((position) => [position.shard ?? 0, Number(position.index ?? 0)]);
  return new Map(index ? [[0, Number(index)], ...entries] : entries);
}

function formatPositions(positions) {
  return [...positions].map(([shard, index]) => ({ shard, index }));
}

export class Client {
  character;
  position;
  definition;
  inventory = new Map();
  inspectedItems = new Map();
  successfulActions = new Set();
  tradeOffers = [];
  #gateways;
  #token;
  #session;
  #active;
  #standby;
  #timer;
  #positions = new Map();
  #eventPositions = new Map();
  #shard = 0;
  #viewDecoder;
  #characterTick;
  #isInventoryResetPending = false;
  #isViewStalled = false;
  #followsAdvice;
  #acceptsRedirect;
  #advisedAddresses = [];
  #advisedSwitchTime = 0;
  #failureTimes = new Map();
  #moveSequence;
  #actionSequence;
  #acknowledgedSequence;
  #latestMove;
  #latestInspection;
  #pendingActions = new Map();

  // `gateways` is in the order of preference.
  constructor(account, token, gateways, followsAdvice) {
    this.#followsAdvice = this.#acceptsRedirect = followsAdvice;
    this.#token = Buffer.from(token);
    this.#gateways = [...gateways];
    this.history = {
      account,
      startTime: getTime(),
      frames: [],
      moves: [],
      actions: [],
      inspectedHolders: [undefined], // By request number.
      connectionLosses: [],
      secrets: new Set(),
      advisedSwitchCount: 0,
    };
    this.#active = this.#dial();
    this.#timer = setInterval(() => this.#poll(), 50);
  }

  get isRunning() {
    return this.#session !== undefined && !this.history.end && !this.history.requestedEnd;
  }

  get pendingActionCount() {
    return this.#pendingActions.size;
  }

  hasPendingActionBefore(time) {
    return this.history.actions.some((action) => action.time < time && this.#pendingActions.has(action.sequence));
  }

  sendMove(velocity, heading) {
    const sequence = ++this.#moveSequence;
    this.history.moves.push({ sequence, time: getTime(), velocity });
    this.#latestMove = { move: { sequence, velocity_mm_per_s: velocity, heading } };
    this.#active?.send(this.#latestMove);
  }

  // Resolves to the result. Returns undefined, and sends nothing, if the window is full.
  sendAction(action) {
    if (this.#actionSequence - this.#acknowledgedSequence >= ACTION_WINDOW) return undefined;
    const sequence = ++this.#actionSequence;
    const bytes = encodeMessage("Action", action).toString("base64");
    this.history.actions.push({ sequence, bytes, time: getTime(), index: this.#positions.get(0) });
    return new Promise((resolve) => {
      const name = action.script?.name ?? Object.keys(action).find((key) => key !== "target");
      this.#pendingActions.set(sequence, { bytes, name, resolve });
      this.#transmitAction(sequence);
    });
  }

  repeatPendingActions() {
    for (const sequence of this.#pendingActions.keys()) this.#transmitAction(sequence);
  }

  inspectHolder(holder) {
    this.inspectedItems.clear();
    const request = this.history.inspectedHolders.push(holder) - 1;
    this.#latestInspection = { inspect: { request, holder } };
    this.#active?.send(this.#latestInspection);
  }

  // Switches as a rebalancing client does, whatever the gateways' session counts. Returns whether
  // the standby was usable.
  switchGateway() {
    if (!this.#standby?.isLogStable || this.#isViewStalled) return false;
    this.#switchToStandby();
    return true;
  }

  logOut() {
    this.history.requestedEnd = "REASON_LOGGED_OUT";
    this.history.logoutTime = getTime();
    this.#active?.send({ logout: {} });
  }

  // Closes the connections without a logout.
  abortSession() {
    this.history.requestedEnd ??= "aborted";
    this.#endSession({ reason: "aborted" });
  }

  #transmitAction(sequence) {
    const action = this.#pendingActions.get(sequence).bytes;
    this.#active?.send({
      action: { sequence, acknowledged_sequence: this.#acknowledgedSequence, action },
    });
  }

  // The first advised gateway that is not the active one and has not failed recently.
  #findAdvisedAddress() {
    return this.#advisedAddresses.find(
      (address) =>
        address !== this.#active?.address &&
        !(getTime() - this.#failureTimes.get(address) < FAILURE_EXPIRY_MS),
    );
  }

  // Connects to an advised gateway, or else to the next one in turn that is not the active one.
  #dial() {
    const address =
      this.#findAdvisedAddress() ??
      this.#gateways.find((candidate) => candidate !== this.#active?.address);
    this.#gateways = [...this.#gateways.filter((other) => other !== address), address];
    const connection = new Connection(
      address,
      this.history.secrets,
      (source, message) => this.#handleMessage(source, message),
      (source) => this.#handleLoss(source),
    );
    connection.send({
      hello: {
        protocol_version: 3,
        token: this.#token,
        session: this.#session,
        follows_advice: this.#followsAdvice,
        accepts_redirect: this.#acceptsRedirect,
      },
    });
    connection.acceptsRedirect = this.#acceptsRedirect;
    this.#acceptsRedirect = false;
    return connection;
  }

  #poll() {
    const now = getTime();
    if (now - this.#active?.lastSendTime > 250) this.#active.send({ ping: {} });
    if (!this.#session) {
      if (this.#active && now - this.#active.progressTime < LOGIN_SILENCE_TIMEOUT_MS) return;
      this.#active?.close();
      this.#active = this.#dial();
      return;
    }
    if (now - this.#standby?.lastReceiveTime > STANDBY_SILENCE_TIMEOUT_MS) {
      this.#handleLoss(this.#standby, "no message from the standby");
    }
    this.#followAdvice(now);
    this.#standby ??= this.#dial();
    const isStalled = !this.#active || now - this.#active.progressTime >= SWITCH_TIMEOUT_MS;
    const standby = this.#standby;
    if (standby.requiredShard !== this.#shard) {
      Object.assign(standby, { requiredShard: this.#shard, isLogStable: false, lastSendTime: 0 });
    }
    if (now - standby.lastSendTime > (isStalled ? 40 : 1000))
      standby.send({ ping: { shard: this.#shard } });
    if (!this.#active) {
      this.#switchToStandby();
    } else if (
      isStalled &&
      standby.isLogStable &&
      standby.progressTime >= this.#active.progressTime + STANDBY_ADVANTAGE_MS
    ) {
      this.#switchToStandby();
    }
  }

  #followAdvice(now) {
    const address = this.#findAdvisedAddress();
    if (!address || !this.#active || !this.#standby || this.#isViewStalled) return;
    if (this.#standby.address !== address) {
      this.#standby.close();
      this.#standby = undefined;
      return;
    }
    const isPreferred = !this.#advisedAddresses
      .slice(0, this.#advisedAddresses.indexOf(address))
      .includes(this.#active.address);
    if (
      isPreferred &&
      this.#standby.isLogStable &&
      now - this.#advisedSwitchTime > ADVISED_SWITCH_INTERVAL_MS
    ) {
      this.#advisedSwitchTime = now;
      this.history.advisedSwitchCount++;
      this.#switchToStandby();
    }
  }

  #switchToStandby() {
    this.#active?.sendDeactivation();
    [this.#active, this.#standby] = [this.#standby, this.#active];
    Object.assign(this.#active, { progressTime: getTime(), requiredShard: undefined });
    this.#active.send({
      activate: {
        minimum_index: this.#positions.get(0),
        positions: formatPositions(this.#positions).filter(({ shard }) => shard !== 0),
        event_positions: formatPositions(this.#eventPositions),
        shard: this.#shard,
        character_tick: this.#characterTick,
      },
    });
    if (this.#latestMove) this.#active.send(this.#latestMove);
    this.repeatPendingActions();
    if (this.#latestInspection) this.#active.send(this.#latestInspection);
    if (this.history.requestedEnd !== "REASON_LOGGED_OUT") return;
    this.history.hasSwitchedDuringLogout = true;
    this.#active.send({ logout: {} });
  }

  #handleLoss(connection, detail) {
    connection.close();
    this.#failureTimes.set(connection.address, getTime());
    if (connection.isEstablished && !connection.isRedirected) {
      this.history.connectionLosses.push({ address: connection.address, time: getTime(), detail });
    }
    if (connection === this.#standby) this.#standby = undefined;
    if (connection === this.#active) this.#active = undefined;
  }

  #handleMessage(connection, { frame, heartbeat, advice, close }) {
    if (advice) this.#advisedAddresses = advice.addresses ?? [];
    if (advice && connection.acceptsRedirect) {
      connection.isRedirected = this.#advisedAddresses[0] !== advice.sender_address;
    }
    if (connection === this.#active && (frame ?? heartbeat))
      this.#shard = (frame ?? heartbeat).shard ?? 0;
    if (frame) connection.acceptsRedirect = connection.isRedirected = false;
    if (frame) this.#handleFrame(frame);
    if (!close) return;
    if ((close.reason ?? "REASON_UNAVAILABLE") === "REASON_UNAVAILABLE") {
      this.#handleLoss(connection, close.detail);
    } else {
      this.#endSession(close);
    }
  }

  #handleFrame(frame) {
    this.history.frames.push({ time: getTime(), frame });
    for (const [shard, index] of getPositions(frame)) {
      this.#positions.set(shard, Math.max(index, this.#positions.get(shard) ?? 0));
    }
    for (const { shard = 0, index } of frame.event_positions ?? [])
      this.#eventPositions.set(shard, index);
    this.#isViewStalled = Boolean(frame.is_view_stalled);
    if (frame.welcome) this.#handleWelcome(frame.welcome);
    for (const { state } of this.#viewDecoder?.decodeFrame(frame).updates ?? []) {
      if (state.id === this.character) this.#characterTick = state.tick;
    }
    if (frame.own_pose) this.position = frame.own_pose.position;
    for (const result of frame.results ?? []) {
      const sequence = Number(result.sequence);
      const pending = this.#pendingActions.get(sequence);
      if (pending && !result.code) this.successfulActions.add(pending.name);
      pending?.resolve(result);
      this.#pendingActions.delete(sequence);
      if (sequence === this.#acknowledgedSequence + 1) this.#acknowledgedSequence = sequence;
    }
    if (frame.private_change) {
      if (this.#isInventoryResetPending) this.inventory.clear();
      this.#isInventoryResetPending = false;
      applyItemChanges(this.inventory, frame.private_change.inventory);
      const state = decodeMessage("ControllerState", frame.private_change.controller_state);
      this.tradeOffers = state.trade_offers ?? [];
    }
    applyItemChanges(this.inspectedItems, frame.inspection_change?.contents);
  }

  #handleWelcome(welcome) {
    this.#isInventoryResetPending = true;
    this.inspectedItems.clear();
    if (this.#session) return;
    this.#session = welcome.session;
    this.definition = welcome.definition;
    // Only a city with several shards needs `character_tick`.
    if (welcome.definition.districts) this.#viewDecoder = new ViewDecoder();
    this.character = welcome.character;
    this.#moveSequence = Number(welcome.last_move_sequence ?? 0);
    this.#actionSequence = Number(welcome.last_action_sequence ?? 0);
    this.#acknowledgedSequence = this.#actionSequence;
  }

  #endSession({ reason, detail }) {
    this.history.end ??= { reason, detail, time: getTime() };
    clearInterval(this.#timer);
    this.#active?.close();
    this.#standby?.close();
    this.#active = this.#standby = undefined;
  }
}
