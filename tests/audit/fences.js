// The records of a forced recovery, as docs/internals/districts.md specifies them.
export class Fences {
  #lastRecordIndexes = new Map(); // By shard.
  #fencedShards = new Set();

  constructor(replay) {
    this.replay = replay;
  }

  hasObservedRecord({ shard = 0, index }) {
    return this.#lastRecordIndexes.get(shard) >= Number(index);
  }

  applyRecord(record) {
    const { shard, index, observer } = this.replay;
    if (record.observe_shard && !this.hasObservedRecord(record.observe_shard))
      observer.report("P2", "a shard has observed a record that no log has");
    if (record.fence_lost_records) {
      if (this.replay.isDistricted) this.#fencedShards.add(shard);
    } else if (record.finish_reconciliation) {
      this.#fencedShards.delete(shard);
    } else if (this.#fencedShards.has(shard) && !record.fence_shard) {
      observer.report("P2", "a fenced shard saves a record");
    }
    if (!this.#fencedShards.has(shard)) this.#lastRecordIndexes.set(shard, index);
  }
}
