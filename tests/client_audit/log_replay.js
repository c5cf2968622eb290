// Replays each city's logs with the main audit's state machine, and adds to the record what saved_state_checks.js needs.
import { DiskDump } from "../audit/dump.js";
import { Replay } from "../audit/replay.js";
import { mergeLogs } from "../audit/saved_log.js";
import { QUANTA_PER_METER, convertValue, decodeMessage } from "../audit/schema.js";
import { EXECUTABLE } from "../system/reproductions/harness/index.js";

const DEFAULT_MAX_HEALTH = 100;

function readDumpLines({ directory }, name) {
  return new DiskDump(EXECUTABLE, directory, `data/${name}`, `archive/${name}`).readLines();
}

// Yields the entries and checkpoints of the stopped replica `name`, after `firstIndex` and up to `lastIndex`.
async function* readEntries(cluster, name, firstIndex, lastIndex) {
  let index = firstIndex;
  for await (const line of readDumpLines(cluster, name)) {
    const entry = JSON.parse(line);
    if (!(Number(entry.index) > firstIndex)) continue;
    if (Number(entry.index) > lastIndex) return;
    if (Number(entry.index) !== (entry.checkpoint ? index : ++index)) throw new Error(`the dump of ${name} lacks index ${index}`);
    yield entry;
  }
  if (index < lastIndex) throw new Error(`the dump of ${name} ends at index ${index}; expected ${lastIndex}`);
}

function summarizeObject({ x, y, z, public_state, last_action_sequence }) {
  const { fields = [], damage = 0, max_health = DEFAULT_MAX_HEALTH } = decodeMessage("PublicState", public_state);
  const revision = convertValue(fields.find(({ name }) => name === "revision")?.value) ?? 0;
  return { x: x / QUANTA_PER_METER, y: y / QUANTA_PER_METER, z: z / QUANTA_PER_METER, revision, health: max_health - damage, lastActionSequence: last_action_sequence };
}

export class LogReplay {
  #firstIndexes = [];
  #shownVersions = new Set();
  #position = "in the first checkpoints";

  // `city` is the record's entry. `former` is the LogReplay of the city whose backup it restores, if any.
  constructor(city, former) {
    Object.assign(city, { logViolations: [], logCounts: {}, savedStates: new Map() });
    this.city = city;
    this.former = former?.replay;
    const ignoreCall = () => {};
    this.replay = new Replay({
      report: (promise, text) => city.logViolations.push(`${promise} ${this.#position}: ${text}`),
      count: (event) => (city.logCounts[event] = (city.logCounts[event] ?? 0) + 1),
      handleChange: (object) => this.#keepVersion(object),
      handleTransaction: (_, applyTransaction) => applyTransaction(),
      checkDelay: ignoreCall,
      handleStep: ignoreCall,
    });
  }

  // Call it before the restored `cluster` starts.
  async loadRestoredCity(cluster, erasedMarks) {
    const { replay, former } = this;
    const states = [];
    for (let shard = 0; shard < this.city.shardCount; ++shard) {
      for await (const line of readDumpLines(cluster, cluster.listReplicaNames(shard)[0])) states.push(JSON.parse(line).checkpoint);
    }
    this.#firstIndexes = states.map(({ index }) => Number(index));
    replay.loadRestoredShards(states);
    replay.rowTable.rows = former.rowTable.rows;
    for (const id of former.usedIds) replay.usedIds.add(id);
    const hasMark = (text) => erasedMarks.some((mark) => Buffer.from(text, "base64").includes(mark));
    const isErased = ({ public_state, server_state }) => hasMark(public_state) || hasMark(server_state);
    this.city.restore = {
      former: former.captureState(),
      restored: replay.captureState(),
      tombstones: states.map(({ tombstones = [] }) => Object.fromEntries(tombstones.map(({ object, destination_shard }) => [object, destination_shard]))),
      erasedIds: [...former.objects.values()].filter(isErased).map(({ id }) => id),
    };
  }

  // Replays each shard up to its element of `cutIndexes`, from the stopped replicas `names`.
  async replayLogs(cluster, names, cutIndexes, sessions) {
    const { replay } = this;
    for (const { frames } of sessions) for (const { states } of frames) for (const { id, tick } of states) this.#shownVersions.add(`${id} ${tick}`);
    const keepVersions = () => replay.objects.forEach((object) => this.#keepVersion(object));
    keepVersions();
    const logs = names.map((name, shard) => readEntries(cluster, name, this.#firstIndexes[shard] ?? 0, cutIndexes[shard]));
    for await (const entry of mergeLogs(logs, replay.crossings)) {
      this.#position = `at index ${entry.index} of shard ${entry.shard}`;
      replay.applyEntry(entry);
      if (entry.checkpoint) replay.checkCheckpoint(entry.checkpoint);
      if (entry.record?.create_rows || entry.record?.change_definition?.new_objects) keepVersions();
    }
  }

  #keepVersion(object) {
    const key = `${object.id} ${object.tick}`;
    if (this.#shownVersions.delete(key)) this.city.savedStates.set(key, summarizeObject(object));
  }
}
