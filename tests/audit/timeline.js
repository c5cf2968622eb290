// Every saved version of every root, in causal order. Only the scripted world is small enough.
import { IN_TRANSIT } from "./crossings.js";
import { getOrInsert } from "./support.js";

// Returns the number of leading `elements` for which `predicate` holds.
export function countLeading(elements, predicate) {
  let [low, high] = [0, elements.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if (predicate(elements[middle])) low = middle + 1;
    else high = middle;
  }
  return low;
}

export class Timeline {
  // By id. A version is an object of the replay with `origin`: the shard, index, time and position
  // in the merged log of the record that saved it.
  versions = new Map();
  // By id, the { origin, ...holdings } after each transaction or import.
  holdings = new Map();
  #origin = { order: 0 };

  addVersion(replay, object, hasTransaction) {
    const { shard, index, wallTime: time } = replay;
    if (this.#origin.shard !== shard || this.#origin.index !== index) {
      this.#origin = { shard, index, time, order: this.#origin.order + 1 };
    }
    const origin = this.#origin;
    getOrInsert(this.versions, object.id, () => []).push({ ...object, origin });
    if (hasTransaction) {
      getOrInsert(this.holdings, object.id, () => []).push({
        ...replay.getHoldings(object.id),
        origin,
      });
    }
  }

  // Returns the versions that were current at some time in the interval.
  listVersions(id, startTime, endTime) {
    const versions = this.versions.get(id) ?? [];
    const countUntil = (time) => countLeading(versions, ({ origin }) => origin.time <= time);
    return versions.slice(Math.max(0, countUntil(startTime) - 1), countUntil(endTime));
  }

  // Returns the shards that had or sealed the object, or were to import it, in the interval.
  listShards(id, startTime, endTime) {
    const shards = this.listVersions(id, startTime, endTime).flatMap(({ shard, destinationShard, origin }) => [
      origin.shard,
      shard === IN_TRANSIT ? destinationShard : shard,
    ]);
    return [...new Set(shards)];
  }

  // Returns the shards that a transaction on the object needed in the interval: its own, and while
  // it was lent, those of its loan and its borrower.
  listStateShards(id, startTime, endTime) {
    const lentVersions = this.listVersions(id, startTime, endTime).filter(({ borrower }) => borrower !== "0");
    const roots = new Set([id, ...lentVersions.map(({ borrower }) => borrower)]);
    return [
      ...[...roots].flatMap((root) => this.listShards(root, startTime, endTime)),
      ...lentVersions.flatMap(({ loanShards }) => loanShards),
    ];
  }
}
