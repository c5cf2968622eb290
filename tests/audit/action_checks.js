// Compares each saved transaction with what a client sent, and with the game's rules.
import { isBodyPathObstructed, listForeignDoors } from "./obstacles.js";
import {
  describeChanges,
  findTargetRefusal,
  isOfferExpired,
  isRangedAction,
  listExpectedChanges,
  listRefusals,
  parseAction,
} from "./game_rules.js";
import { findDifferences, getAssetName, getPublicState } from "./object_state.js";
import { ResultCode } from "./schema.js";
import { findFund } from "./script_rules.js";

const RESULT_NAMES = Object.fromEntries(
  Object.entries(ResultCode).map(([name, code]) => [code, name]),
);
const ACTIONS_THAT_SET_POSITIONS = new Set(["teleport", "mount"]);
const ACTIONS_THAT_CREATE_AN_ITEM = new Set(["create_object", "script:write_letter"]);
// A shard decides on its applied state, which is older than the time of its latest record.
const MAX_APPLY_LAG_MS = 1000;
const OBJECT_WAIT_TIMEOUT_MS = 20_000;

export class ActionChecks {
  // By "CHARACTER:SEQUENCE": the saved arguments and result.
  savedActions = new Map();
  #unsentActions;
  #fundId;
  #changeTimes = new Map(); // By object: its creation, or the latest toggle of a door.
  #sentActions = new Set();

  constructor({ sessions, shardCount }, replay, { report, count }) {
    Object.assign(this, { replay, report, count, isDistricted: shardCount > 1 });
    this.#unsentActions = sessions
      .flatMap(({ character, loginEpoch, actions }) =>
        actions.map((sent) => ({ ...sent, character, loginEpoch, targetRefusals: new Set() })),
      )
      .sort((first, second) =>
        this.isDistricted ? second.time - first.time : second.index - first.index,
      );
  }

  // The leader may refuse a target by any state between the send and the result. So may a handler
  // that only reads the shared account, which can move on before the refusal is saved.
  handleEntry() {
    const { replay } = this;
    const isDue = (sent) =>
      this.isDistricted
        ? sent.time - MAX_APPLY_LAG_MS <= replay.wallTime
        : sent.index <= replay.index;
    while (this.#unsentActions.length > 0 && isDue(this.#unsentActions.at(-1))) {
      const sent = this.#unsentActions.pop();
      this.#sentActions.add(Object.assign(sent, { action: parseAction(sent.bytes) }));
      if (sent.action.type === "script:withdraw") this.#fundId ??= findFund(replay)?.id;
    }
    const fund = replay.objects.get(this.#fundId);
    for (const sent of this.#sentActions) {
      const actor = this.replay.objects.get(sent.character);
      if (!actor) continue;
      if (actor.login_epoch > sent.loginEpoch) this.#sentActions.delete(sent);
      sent.targetRefusals.add(findTargetRefusal(this.replay, actor, sent.action));
      if (sent.action.type === "script:withdraw" && sent.action.fields.amount > fund?.balance)
        sent.targetRefusals.add("RESULT_INSUFFICIENT_FUNDS");
    }
  }

  checkTransaction(transaction, applyTransaction) {
    const { actor: id, action: name, action_sequence, operations = [] } = transaction;
    const actor = this.replay.objects.get(id);
    const isSuccess = action_sequence && !transaction.result;
    const action = action_sequence && parseAction(transaction.arguments);
    const expectedChanges = isSuccess ? listExpectedChanges(this.replay, actor, action) : [];
    const teleports = this.replay.loans.listTeleports(operations);
    for (const { update } of operations) {
      if (update?.pose && !ACTIONS_THAT_SET_POSITIONS.has(name) && !teleports.has(update.object)) this.#checkPosition(name, update, actor);
    }
    if (action) this.#checkAction(transaction, actor, action);
    const changes = applyTransaction();
    for (const [root, position] of teleports) {
      if (findDifferences(position, this.replay.objects.get(root)).length > 0)
        this.report("P3", `object ${root} is not where its borrower has put it`);
    }
    if (isSuccess && ACTIONS_THAT_CREATE_AN_ITEM.has(action.type)) {
      expectedChanges.push(...this.#listCreatedAmounts(operations, actor, action));
    }
    const [saved, expected] = [changes, expectedChanges].map(describeChanges);
    if (saved !== expected)
      this.report("P13", `${action?.type ?? name} of ${id} changes ${saved}, expected ${expected}`);
  }

  #listCreatedAmounts(operations, actor, { target = actor.id, fields }) {
    const object = this.replay.objects.get(
      operations.find(({ create }) => create).create.object.id,
    );
    return [
      { holder: object.id, asset: "cash", amount: Number(fields.balance ?? 0) },
      {
        holder: target,
        asset: getAssetName(object),
        amount: fields.pose ? 0 : Number(fields.quantity ?? 1),
      },
    ];
  }

  // On a level, a grapple moves its target to exactly the actor's position.
  #checkPosition(name, { object: id, pose }, actor) {
    const { x = 0, y = 0, z = 0 } = pose.position ?? {};
    const isPulled = name === "grapple" && this.replay.definition.levels?.some(({ instance = 0 }) => instance === (pose.instance ?? 0));
    const object = isPulled ? actor : this.replay.objects.get(id);
    if (x !== object.x || y !== object.y || z !== object.z)
      this.report("P3", `${name} displaces ${id}`);
  }

  #checkAction(transaction, actor, action) {
    const { action_sequence, arguments: bytes, operations, result: code = 0 } = transaction;
    const description = `action ${action_sequence} (${action.type}) of ${actor.id}`;
    const { result } = operations.find((operation) => operation.record_result).record_result;
    this.savedActions.set(`${actor.id}:${action_sequence}`, { bytes, result });
    const sent = [...this.#sentActions].find(
      ({ character, sequence, loginEpoch }) =>
        character === actor.id &&
        sequence === Number(action_sequence) &&
        loginEpoch === actor.login_epoch,
    );
    this.#sentActions.delete(sent);
    if (sent?.bytes !== bytes)
      this.report("P14", `the current login has no unapplied ${description}`);

    const refusals = listRefusals(this.replay, actor, action);
    const doors = isRangedAction(action) ? listForeignDoors(this.replay, actor, this.replay.objects.get(action.target)) : [];
    const hasJustChanged = ({ id }) => this.#changeTimes.get(id) >= sent?.time - MAX_APPLY_LAG_MS;
    const unchangedDoors = doors.filter((door) => !hasJustChanged(door));
    for (const door of unchangedDoors) {
      const { is_open } = getPublicState(door);
      if (!is_open) refusals.push("RESULT_OBSTRUCTED");
      if (door.shard !== actor.shard) this.count(`${is_open ? "open" : "closed"} door of another shard`);
    }
    const resultName = RESULT_NAMES[code];
    if (code === ResultCode.RESULT_OK) {
      this.count(action.type);
      if (action.type === "toggle_door") this.#changeTimes.set(action.target, this.replay.wallTime);
      if (action.type === "create_object") this.#changeTimes.set(result.object, this.replay.wallTime);
      if (action.target && this.replay.crossings.hasJustArrived(actor, action.target))
        this.count(`${action.type} across a border`);
      if (refusals.length > 0) this.report("P14", `${description} succeeds despite ${refusals}`);
      return;
    }
    this.count("refusal");
    const hasEvent = transaction.events?.some(({ name }) => name !== "script_error");
    if (operations.length > 1 || hasEvent)
      this.report("P3", `the refused ${description} has effects`);
    if (resultName === "RESULT_OBSTRUCTED") this.count("obstruction");
    const mayBeClosed = (door, isOwn) => !getPublicState(door).is_open || (!isOwn && hasJustChanged(door));
    const isJustified =
      refusals.includes(resultName) ||
      sent?.targetRefusals.has(resultName) ||
      (resultName === "RESULT_OBSTRUCTED" && unchangedDoors.length < doors.length) ||
      (resultName === "RESULT_OBSTRUCTED" &&
        ["mount", "grapple"].includes(action.type) &&
        isBodyPathObstructed(this.replay, actor, this.replay.objects.get(action.target), mayBeClosed)) ||
      (resultName === "RESULT_RATE_LIMITED" && action.type === "chat") ||
      (resultName === "RESULT_UNAVAILABLE" &&
        this.replay.wallTime - sent?.time > OBJECT_WAIT_TIMEOUT_MS) ||
      (resultName === "RESULT_NO_SUCH_OFFER" && isOfferExpired(this.replay, actor, action));
    if (!isJustified) this.report("P23", `${description} gets ${resultName} without a cause`);
  }
}
