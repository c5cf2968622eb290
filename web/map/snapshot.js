// Decodes /snapshot (see src/operations/map/map_site.h) and relates consecutive snapshots.

export const quantaPerMeter = 4096;
// Values of Kind in src/protocol/game.proto.
export const Kind = { player: 1, pedestrian: 2, npcVehicle: 3, playerVehicle: 4 };

export function decodeSnapshot(buffer, time) {
  const [jsonByteCount, count] = new Uint32Array(buffer, 0, 2);
  let offset = 8;
  const readColumn = (ArrayType, length) => {
    const column = new ArrayType(buffer, offset, length);
    offset += column.byteLength;
    return column;
  };
  return {
    time,
    count,
    status: JSON.parse(new TextDecoder().decode(readColumn(Uint8Array, jsonByteCount))),
    ids: readColumn(BigUint64Array, count),
    x: readColumn(Float32Array, count),
    y: readColumn(Float32Array, count),
    sessions: readColumn(Uint32Array, count),
    kinds: readColumn(Uint8Array, count),
  };
}

// Returns each object's previous position and the time at which its owner last changed.
export function trackObjects(snapshot, previous) {
  const tracks = {
    startX: snapshot.x.slice(),
    startY: snapshot.y.slice(),
    handoffTimes: new Float64Array(snapshot.count).fill(-Infinity),
  };
  if (!previous) return tracks;
  let previousIndexes = null;
  const findPreviousIndex = (index) => {
    if (previous.ids[index] === snapshot.ids[index]) return index;
    previousIndexes ??= new Map(Array.from(previous.ids, (id, position) => [id, position]));
    return previousIndexes.get(snapshot.ids[index]);
  };
  for (let index = 0; index < snapshot.count; index++) {
    const previousIndex = findPreviousIndex(index);
    if (previousIndex === undefined) continue;
    tracks.startX[index] = previous.x[previousIndex];
    tracks.startY[index] = previous.y[previousIndex];
    tracks.handoffTimes[index] =
      previous.sessions[previousIndex] === snapshot.sessions[index]
        ? previous.tracks.handoffTimes[previousIndex]
        : snapshot.time;
  }
  return tracks;
}

// Returns the `term` and the `applied_index` of each shard. Both are 0 if its leader did not answer.
export function listShards(status) {
  return status.merged_shards.length > 0 ? status.merged_shards : [status];
}

/**
 * @param {{status: {merged_shards: {term: string}[]}}} snapshot
 * @returns {string} Empty if the snapshot has every shard.
 */
export function describeMissingShards({ status }) {
  const missingShards = status.merged_shards.flatMap(({ term }, shard) => (Number(term) === 0 ? [`shard ${shard}`] : []));
  return missingShards.length > 0 ? `No leader answers for ${missingShards.join(", ")}. The rest of the map is live.` : "";
}

// Returns the clock rate from 0 to 1, or null before the owner's first report.
export function getClockRate(partition) {
  return partition.load?.clock_rate_permille ? partition.load.clock_rate_permille / 1000 : null;
}

export function formatClockRate(rate) {
  return rate === null ? "–" : `${Math.round(rate * 100)}%`;
}

export function isDilated(rate) {
  return rate !== null && rate < 0.95;
}

export function isFailure(event) {
  return /takeover|rejection/.test(event.type);
}
