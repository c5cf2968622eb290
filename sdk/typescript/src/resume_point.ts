import type * as proto from "./protocol.js";

/** What a session's frames have shown, for the gateway that takes over. */
export class ResumePoint {
  #minimumIndex = 0n;
  readonly #positions = new Map<number, proto.ShardPosition>(); // The highest of each shard.
  readonly #eventPositions = new Map<number, proto.ShardPosition>(); // The latest of each stream.
  readonly #shardTerms = new Map<number, proto.ShardTerm>(); // The latest of each shard.

  recordFrame(frame: proto.Frame): void {
    this.#minimumIndex = frame.index;
    for (const position of frame.positions) {
      const highestIndex = this.#positions.get(position.shard)?.index ?? 0n;
      if (position.index >= highestIndex) this.#positions.set(position.shard, position);
    }
    for (const position of frame.eventPositions) this.#eventPositions.set(position.shard, position);
    for (const term of frame.shardTerms) this.#shardTerms.set(term.shard, term);
  }

  getPositions() {
    return {
      minimumIndex: this.#minimumIndex,
      positions: [...this.#positions.values()],
      eventPositions: [...this.#eventPositions.values()],
      shardTerms: [...this.#shardTerms.values()],
    };
  }
}
