// Compares a restored city with the replay of the former one up to the backup's cut, as "Changing the shard
// count" in docs/operations/backup.md specifies it.
import fs from "node:fs";
import { isDeepStrictEqual } from "node:util";
import { LENT_FIELDS } from "./loans.js";
import { flattenObject } from "./object_state.js";
import { createReader, decodeMessage } from "./schema.js";

const ENVELOPE_HEADER_SIZE = 20;
const CHECKSUM_SIZE = 4;
const SHARD_SHIFT = 54n;
const MEMBERSHIP_VERSION_FIELD_NUMBER = 650;
// A restore closes the sessions, and a move to another shard raises the epoch.
const KEPT_FIELDS = Object.keys(flattenObject({})).filter((field) => !["session", "partition", "epoch"].includes(field));
const ERASABLE_FIELDS = ["unique_key", "public_state", "controller_state", "server_state", "results"];

// Returns the last log index of each shard in a backup file.
export function readCutIndexes(filePath) {
  const bytes = fs.readFileSync(filePath);
  const endOffset = bytes.length - 4;
  const envelope = bytes.subarray(endOffset - bytes.readUInt32LE(endOffset), endOffset);
  return decodeMessage("BackupManifest", envelope.subarray(ENVELOPE_HEADER_SIZE, -CHECKSUM_SIZE)).shards.map(({ end_index }) => Number(end_index));
}

function selectFields(objects, fields) {
  return new Map(objects.map((object) => [object.id, fields.map((field) => object[field])]));
}

function summarizeMessage({ sender, target, isReturned, amount, heldItems, script, loan }, convertRoot = (root) => root) {
  if (!loan) return { target, amount, script, items: selectFields(heldItems, LENT_FIELDS) };
  return { lender: isReturned ? target : sender, roots: selectFields(loan.roots.map(convertRoot), LENT_FIELDS), items: selectFields(loan.items, ["holder", ...LENT_FIELDS]) };
}

// A restore removes ControllerState.membership_version, and keeps every other byte.
function removeMembershipVersion(object) {
  if (!object?.controller_state) return object;
  const bytes = Buffer.from(object.controller_state, "base64");
  const keptFields = [];
  for (const reader = createReader(bytes); reader.pos < reader.len; ) {
    const startOffset = reader.pos;
    const tag = reader.uint32();
    reader.skipType(tag & 7);
    if (tag >>> 3 !== MEMBERSHIP_VERSION_FIELD_NUMBER) keptFields.push(bytes.subarray(startOffset, reader.pos));
  }
  return { ...object, controller_state: Buffer.concat(keptFields).toString("base64") };
}

// With several shards, a restore moves the console's hidden character into the district of shard 0.
function placeConsoleCharacter(expected, actual, { districts = [] }) {
  if (districts.length < 2 || !expected?.unique_key.startsWith("account:console:") || !actual) return expected;
  const { min_x = 0, min_y = 0, max_x = 0, max_y = 0 } = districts[0].area;
  const clamp = (value, min, max) => Math.min(Math.max(value, min), max - 1);
  return { ...expected, x: clamp(actual.x, min_x, max_x), y: clamp(actual.y, min_y, max_y) };
}

function checkObjects(former, restored, erasedIds, report) {
  for (const id of new Set([...former.objects.keys(), ...restored.objects.keys()])) {
    const actual = restored.objects.get(id);
    const expected = placeConsoleCharacter(removeMembershipVersion(former.objects.get(id)), actual, restored.definition);
    if (!expected || !actual) {
      report("restored_object", `object ${id} is only in the ${expected ? "former" : "restored"} city`);
      continue;
    }
    const fields = KEPT_FIELDS.filter((field) => !isDeepStrictEqual(actual[field], expected[field]) && !(erasedIds.includes(id) && ERASABLE_FIELDS.includes(field)));
    if (actual.epoch < expected.epoch) fields.push("epoch");
    for (const field of fields) report("restored_object", `object ${id} has the ${field} ${JSON.stringify(actual[field])}; expected ${JSON.stringify(expected[field])}`);
  }
}

function checkMessages(former, restored, report) {
  for (const id of new Set([...former.messages.keys(), ...restored.messages.keys()])) {
    const [expected, actual] = [former.messages.get(id), restored.messages.get(id)];
    if (!expected || !actual || !isDeepStrictEqual(summarizeMessage(actual), summarizeMessage(expected, removeMembershipVersion)))
      report("restored_message", `message ${id} is ${JSON.stringify(actual)}; expected ${JSON.stringify(expected)}`);
  }
}

// The shard that answers for an id has its root, or a tombstone that leads to it.
function checkTombstones({ definition, objects }, tombstones, report) {
  const homeShards = new Map(definition.retired_shards?.map(({ shard, home_shard = 0 }) => [shard, home_shard]));
  for (const { id, holder, shard } of objects.values()) {
    const idShard = Number(BigInt(id) >> SHARD_SHIFT);
    const homeShard = homeShards.get(idShard) ?? idShard;
    if (holder === "0" && shard !== homeShard && tombstones[homeShard]?.[id] !== shard)
      report("restored_route", `root ${id} is in shard ${shard}, and its home shard ${homeShard} has no tombstone for that shard`);
  }
}

// Lists the counters of each shard number that the city has ever had.
function listCounters({ definition, shards }) {
  const counters = [...shards];
  for (const { shard, last_session, last_counter } of definition.retired_shards ?? []) counters[shard] = { lastSession: last_session, lastCounter: last_counter };
  return counters;
}

// `former` and `restored` are results of Replay.captureState. `tombstones` has the destination of each
// root, by restored shard. The restore applies an erasure to the objects `erasedIds`.
export function checkRestore({ former, restored, tombstones, erasedIds }, report) {
  checkObjects(former, restored, erasedIds, report);
  checkMessages(former, restored, report);
  checkTombstones(restored, tombstones, report);
  const restoredCounters = listCounters(restored);
  for (const [shard, expected] of listCounters(former).entries()) {
    const actual = restoredCounters[shard];
    if (!(actual?.lastSession >= expected.lastSession && actual.lastCounter >= expected.lastCounter))
      report("restored_counter", `shard ${shard} continues from ${JSON.stringify(actual)}; expected at least ${JSON.stringify(expected)}`);
  }
  if (!isDeepStrictEqual(restored.playerSlots, former.playerSlots))
    report("restored_slot", `the player slots are ${restored.playerSlots.join(" ")}; expected ${former.playerSlots.join(" ")}`);
}
