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

  // Returns the roots that the object was lent to in the interval.
  listBorrowers(id, startTime, endTime) {
    const borrowers = this.listVersions(id, startTime, endTime).map(({ borrower }) => borrower);
    return [...new Set(borrowers)].filter((borrower) => borrower !== "0");
  }

  // Returns the shards that had or sealed the object, or were to import it, in the interval.
  listShards(id, startTime, endTime) {
    const versions = this.listVersions(id, startTime, endTime);
    const shards = versions.flatMap(({ shard, origin }) => [origin.shard, shard]);
    if (shards.at(-1) === IN_TRANSIT)
      shards.push(this.listVersions(id, endTime, Infinity)[1]?.shard);
    return [...new Set(shards)];
  }
}
