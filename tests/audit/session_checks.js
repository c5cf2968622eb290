// Compares what one login received with the saved state that each frame names.
import { applyItemChanges, getPositions } from "./client.js";
import { LoginChecks } from "./login_checks.js";
import { findDifferences, formatResult, getDistanceInMeters } from "./object_state.js";
import { Kind, QUANTA_PER_METER } from "./schema.js";

const LAYER_COARSE = 2;
const QUANTA_PER_VELOCITY_UNIT = 32;
const QUANTA_PER_VIEW_UNIT = QUANTA_PER_METER / 32;
// The view's membership is sampled at least this many frames and slots apart: 1 s.
const SAMPLE_INTERVAL = 20;
// A view may follow a teleport or a login this late: 2 s.
const MAX_JUMP_LAG_SLOTS = 40;
const MAX_FRAME_ITEM_BYTE_COUNT = 768 * 1024;

// Returns a predicate for the saved items that `items` may show: all of them, or a part if flagged.
function matchItems(items, isIncomplete, hasControllerState) {
  const formatItem = ({ id, quantity, public_state = "", controller_state = "" }) =>
    [id, quantity, public_state, hasControllerState ? controller_state : ""].join();
  const texts = Array.from(items.values(), formatItem);
  return (savedItems) => {
    const savedTexts = new Set(Array.from(savedItems, formatItem));
    // The texts are longer than the items' bytes.
    const mayLackItems = isIncomplete && [...savedTexts].join().length > MAX_FRAME_ITEM_BYTE_COUNT;
    return (mayLackItems || savedTexts.size === texts.length) && texts.every((text) => savedTexts.has(text));
  };
}

function getLastJumpSlot(...objects) {
  return Math.max(...objects.map(({ jumpSlot = 0 }) => jumpSlot));
}

export class SessionChecks {
  #view = new Map();
  #lastTicks = new Map();
  #positions = new Map();
  #inventory = new Map();
  #isInventoryLent = false; // Since a login during a loan.
  #isInventoryIncomplete = false;
  #isInventoryResetPending = false;
  #privateState = {};
  #inspection = {};
  #lastResultSequence;
  #sample;
  #time;

  // `savedState` is one of saved_state.js.
  constructor(session, savedState, savedActions, observer) {
    Object.assign(this, { session, savedState, savedActions }, observer);
    this.login = new LoginChecks(session, observer);
    this.name = this.login.name;
  }

  checkFrame({ time, frame, updates, removals }) {
    this.#time = time;
    this.#checkPositions(frame);
    this.savedState.selectFrame(frame, time);
    if (frame.welcome) this.#checkWelcome(frame);
    for (const id of removals) this.#view.delete(id);
    for (const update of updates) this.#checkUpdate(update);
    this.#checkGroups(updates);
    this.#checkResults(time, frame.results ?? []);
    const id = this.session.character;
    const character = this.savedState.getShownObject(id, this.#view.get(id)?.tick);
    this.#checkPrivateState(frame, character);
    if (frame.inspection_change) this.#checkInspection(frame.inspection_change);
    if (!character) {
      this.#report("P17", `${this.name} has no saved state of its character`);
      return;
    }
    this.#checkCharacter(frame, character);
    for (const removedId of removals) this.#checkRemoval(removedId, Number(frame.slot), character);
    if (frame.is_view_stalled && this.#sample) this.#sample.isStallReported = true;
    this.#sampleView(Number(frame.slot), character, frame.is_view_stalled);
    const savedMoveSequence = this.#view.get(character.id)?.last_move_sequence;
    while (this.session.moves[this.login.moveTimes.length]?.sequence <= savedMoveSequence) {
      this.login.moveTimes.push(time);
    }
  }

  #report(promise, text) {
    this.report(promise, text, this.#time);
  }

  #checkPositions(frame) {
    for (const [shard, index] of getPositions(frame)) {
      if (index < this.#positions.get(shard)) {
        this.#report(
          "P7",
          `${this.name} goes back from index ${this.#positions.get(shard)} to ${index} of shard ${shard}`,
        );
      }
      this.#positions.set(shard, index);
    }
  }

  #checkWelcome({ welcome, results = [], private_change }) {
    const isSwitch = this.#lastResultSequence !== undefined;
    if (isSwitch) this.count("gateway switch");
    if (!private_change && (!isSwitch || results.length > 0 || welcome.last_action_sequence)) {
      this.#report("P13", `a welcome of ${this.name} lacks the private state`);
    }
    this.#lastResultSequence ??= Number(welcome.last_action_sequence ?? 0);
    this.#view.clear();
    this.#isInventoryResetPending = true;
    this.#inspection = {};
    this.#sample = undefined;
    const shownState = {
      login_epoch: this.session.loginEpoch,
      login_nonce: welcome.session.login_nonce,
      ...(private_change && {
        last_action_sequence: Number(welcome.last_action_sequence ?? 0),
        results: results.map(formatResult),
      }),
    };
    const isSaved = (holdings) => findDifferences(shownState, holdings).length === 0;
    if (
      welcome.character !== this.session.character ||
      !this.savedState.matchHoldings(welcome.character, isSaved, "welcome")
    ) {
      this.#report("P2", `a welcome of ${this.name} is not saved`);
    }
  }

  #checkUpdate({ isEntry, state }) {
    const { id, tick, x, y, z, heading, vx, vy, vz, has_far_tier, ...exactFields } = state;
    this.count("view update");
    if (isEntry && this.#view.has(id)) this.#report("P14", `${this.name} sees object ${id} twice`);
    const lastTick = this.#lastTicks.get(id) ?? -1;
    if (tick < lastTick || (tick === lastTick && !isEntry)) {
      this.#report("P7", `${this.name} sees object ${id} at tick ${tick} after ${lastTick}`);
    }
    this.#lastTicks.set(id, tick);
    this.#view.set(id, state);

    const object = this.savedState.getShownObject(id, tick) ?? {};
    const fields = findDifferences({ tick, ...exactFields }, object);
    for (const [axis, value] of Object.entries({ x, y, z })) {
      if (Math.abs(value - object[axis] / QUANTA_PER_VIEW_UNIT) > 0.5) fields.push(axis);
    }
    for (const [axis, value] of Object.entries({ vx, vy, vz })) {
      if (Math.abs(value - object[axis] / QUANTA_PER_VELOCITY_UNIT) > 0.5) fields.push(axis);
    }
    if (has_far_tier !== Boolean(object.layers & LAYER_COARSE)) fields.push("tier");
    if (Math.abs(((heading - object.heading / 256 + 384) % 256) - 128) > 1) fields.push("heading");
    if (fields.length > 0)
      this.#report("P17", `${this.name} sees an unsaved ${fields} of object ${id}`);
  }

  #checkGroups(updates) {
    for (const { state } of updates) {
      for (const link of state.links) {
        if (
          this.#view.has(link) &&
          this.#view.get(link).tick < this.savedState.getCoupledObject(link, state)?.tick
        ) {
          this.#report("P11", `${this.name} gets object ${state.id} without the coupled ${link}`);
        }
      }
    }
  }

  #checkResults(time, results) {
    for (const result of results.map(formatResult)) {
      const { sequence } = result;
      const saved = this.savedActions.get(`${this.session.character}:${sequence}`);
      const sent = this.session.actions[sequence - this.session.actions[0]?.sequence];
      if (!saved || findDifferences(result, formatResult(saved.result)).length > 0) {
        this.#report("P2", `result ${sequence} of ${this.name} is not saved`);
      } else if (sent && sent.bytes !== saved.bytes) {
        this.#report("P2", `result ${sequence} of ${this.name} belongs to another login's action`);
      }
      if (sequence > this.#lastResultSequence + 1) {
        this.#report(
          "P8",
          `${this.name} gets result ${sequence} after ${this.#lastResultSequence}`,
        );
      }
      this.#lastResultSequence = Math.max(this.#lastResultSequence, sequence);
      if (!this.login.results.has(sequence))
        this.login.results.set(sequence, { time, code: result.code });
    }
  }

  #checkPrivateState({ welcome, private_change }, shownCharacter) {
    if (private_change) {
      const { balance = 0, controller_state = "", inventory } = private_change;
      if (this.#isInventoryResetPending) this.#inventory.clear();
      this.#isInventoryResetPending = false;
      applyItemChanges(this.#inventory, inventory);
      this.#isInventoryIncomplete = inventory?.is_incomplete;
      this.#isInventoryLent = Boolean(welcome && inventory?.is_incomplete && this.#inventory.size === 0 && shownCharacter?.borrower !== "0");
      this.#privateState = { balance: Number(balance), controller_state };
    }
    const hasSavedItems = matchItems(this.#inventory, this.#isInventoryIncomplete, true);
    const isSaved = (holdings) =>
      holdings.last_action_sequence >= this.#lastResultSequence &&
      findDifferences(this.#privateState, holdings).length === 0 &&
      (this.#isInventoryLent || hasSavedItems(holdings.items));
    const { character } = this.session;
    if (!this.savedState.matchHoldings(character, isSaved, "private")) {
      this.#report("P13", `${this.name} has an unsaved inventory, balance or controller state`);
    }
    const replacementTime = this.savedState.getReplacementTime(character, isSaved);
    if (replacementTime)
      this.checkDelay(
        "P13",
        () => `the private state of ${this.name}`,
        replacementTime,
        this.#time,
        () => this.listStateShards(character, replacementTime, this.#time),
      );
  }

  #checkCharacter({ welcome, own_pose, private_change }, character) {
    if (welcome && !private_change && character.borrower === "0") {
      this.#report("P13", `a welcome of ${this.name} lacks the private state without a loan`);
    }
    if (character.login_epoch !== this.session.loginEpoch) {
      this.#report("P6", `${this.name} gets a frame after its end`);
    }
    if (welcome && Number(welcome.last_move_sequence ?? 0) !== character.last_move_sequence) {
      this.#report("P2", `a welcome of ${this.name} has an unsaved last_move_sequence`);
    }
    const { x = 0, y = 0, z = 0 } = own_pose?.position ?? character;
    if (findDifferences({ x, y, z }, character).length > 0) {
      this.#report("P17", `${this.name} has an unsaved own_pose`);
    }
  }

  #checkInspection({ request, is_accessible, contents }) {
    if (!is_accessible) return;
    if (this.#inspection.request !== request) this.#inspection = { request, items: new Map() };
    applyItemChanges(this.#inspection.items, contents);
    const holder = this.session.inspectedHolders[request];
    if (contents?.upserts?.some((item) => item.controller_state)) {
      this.#report("privacy", `${this.name} gets the controller state of an item in ${holder}`);
    }
    const hasSavedItems = matchItems(this.#inspection.items, contents?.is_incomplete);
    if (
      !this.savedState.matchHoldings(
        holder,
        (holdings) => hasSavedItems(holdings.items),
        "inspection",
      )
    ) {
      this.#report("P13", `${this.name} sees unsaved contents of ${holder}`);
    }
  }

  #isRequired(object, character) {
    const { mid_radius_m, far_radius_m } = this.savedState.viewContract;
    const isFarKind = [Kind.KIND_PLAYER_CHARACTER, Kind.KIND_PLAYER_VEHICLE].includes(object.kind);
    return (
      object.layers &&
      getDistanceInMeters(object, character) <= (isFarKind ? far_radius_m : mid_radius_m)
    );
  }

  #checkRemoval(id, slot, character) {
    const object = this.savedState.getObject(id);
    if (this.#view.has(id) || !object || !this.#isRequired(object, character)) return;
    if (getLastJumpSlot(object, character) < slot - MAX_JUMP_LAG_SLOTS) {
      this.reportTiming(
        "P23",
        `object ${id} leaves the view of ${this.name} while in range`,
        this.#time,
      );
    }
  }

  // The frame's positions must not stay before a saved version of `object`.
  #checkAge(object) {
    const time = this.savedState.getNextVersionTime(object);
    if (!time) return;
    const describe = () => `the update of object ${object.id} after tick ${object.tick} for ${this.name}`;
    this.checkDelay("P23", describe, time, this.#time, () => this.listShards(object.id, time, this.#time));
  }

  // A frame's is_view_stalled counts only for an object in a shard that has a faulted replica.
  #isStalled(id, { time, isStallReported }) {
    if (!isStallReported) return false;
    const shards = this.listShards(id, time, this.#time);
    return this.listFaults(time, this.#time).some(
      (fault) => shards.includes(fault.shard) || fault.stopsEveryProcess || fault.isExternal,
    );
  }

  // An object that the view contract requires at two consecutive samples must, at the second, be in
  // the view with the first one's tick or a later one. A teleport or a login between them
  // exempts it. A hidden object must have left the view.
  #sampleView(slot, character, isStallReported) {
    const previous = this.#sample;
    if (
      previous &&
      (++previous.frameCount < SAMPLE_INTERVAL || slot < previous.slot + SAMPLE_INTERVAL)
    ) {
      return;
    }
    this.#sample = { slot, time: this.#time, isStallReported, frameCount: 0, requiredTicks: new Map(), hiddenIds: new Set() };
    for (const object of this.savedState.listObjects()) {
      if (!this.#isRequired(object, character)) continue;
      const { id, tick } = object;
      this.#checkAge(object);
      this.#sample.requiredTicks.set(id, tick);
      const requiredTick = previous?.requiredTicks.get(id);
      if (requiredTick === undefined || this.#view.get(id)?.tick >= requiredTick) continue;
      if (getLastJumpSlot(object, character) < previous.slot && !this.#isStalled(id, previous)) {
        this.reportTiming(
          "P23",
          `${this.name} lacks tick ${requiredTick} of object ${id}`,
          this.#time,
        );
      }
    }
    for (const id of this.#view.keys()) {
      if (this.savedState.getObject(id)?.layers) continue;
      this.#sample.hiddenIds.add(id);
      if (previous?.hiddenIds.has(id) && !this.#isStalled(id, previous))
        this.reportTiming("P23", `${this.name} still sees the hidden ${id}`, this.#time);
    }
  }
}
