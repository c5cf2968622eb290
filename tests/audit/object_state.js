// The flat form of an object that the replay keeps, and comparisons of it.
import { QUANTA_PER_METER, decodeMessage } from "./schema.js";

export function formatResult({ sequence, code = 0, object = "0", detail = "" }) {
  return { sequence: Number(sequence), code, object, detail };
}

export function formatMotionState({ counters = "0", offset = "0" } = {}) {
  return { counters, offset };
}

export function formatPosture({ pitch = 0, roll = 0, animation_state = "" } = {}) {
  return `${pitch} ${roll} ${animation_state}`;
}

// Flattens an Object message, with every default value filled in.
export function flattenObject(message) {
  const { data = {} } = message;
  const { input = {} } = data;
  const { instance = 0, position = {}, velocity = {}, heading = 0 } = message.pose ?? {};
  const { x = 0, y = 0, z = 0 } = position;
  const { x: vx = 0, y: vy = 0, z: vz = 0 } = velocity;
  return {
    id: message.id,
    session: message.session ?? 0,
    partition: message.partition ?? 0,
    epoch: Number(message.epoch ?? 0),
    tick: Number(message.tick ?? 0),
    instance,
    x,
    y,
    z,
    vx,
    vy,
    vz,
    heading,
    layers: message.layers ?? 0,
    last_move_sequence: Number(message.last_move_sequence ?? 0),
    motion_state: formatMotionState(message.motion_state),
    posture: formatPosture(message.posture),
    holder: message.holder ?? "0",
    kind: data.kind,
    unique_key: data.unique_key ?? "",
    links: data.links ?? [],
    quantity: Number(data.quantity ?? 0),
    balance: Number(data.balance ?? 0),
    public_state: data.public_state ?? "",
    controller_state: data.controller_state ?? "",
    server_state: data.server_state ?? "",
    borrower: data.borrower ?? "0",
    login_epoch: Number(input.login_epoch ?? 0),
    login_nonce: input.login_nonce ?? "0",
    ticket: Number(input.ticket ?? 0),
    last_action_sequence: Number(input.last_action_sequence ?? 0),
    results: (input.results ?? []).map(formatResult),
  };
}

// Returns the names of the fields of `actual` that differ in `expected`.
export function findDifferences(actual, expected) {
  return Object.keys(actual).filter(
    (key) =>
      actual[key] !== expected[key] &&
      JSON.stringify(actual[key]) !== JSON.stringify(expected[key]),
  );
}

export function getDistanceInMeters(first, second) {
  const squaredDistance =
    (first.x - second.x) ** 2 + (first.y - second.y) ** 2 + (first.z - second.z) ** 2;
  return Math.sqrt(squaredDistance) / QUANTA_PER_METER;
}

export function getPublicState(object) {
  return decodeMessage("PublicState", object?.public_state);
}

// Units of a stack are interchangeable; any other item is an asset of its own.
export function getAssetName(item) {
  return getPublicState(item).type_name === "coin" ? "coins" : `item ${item?.id}`;
}

// Orders decimal ids, which may exceed 2^53.
export function compareIds(first, second) {
  return first.length - second.length || (first > second) - (first < second);
}
