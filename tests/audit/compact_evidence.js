import { SCENARIO_ACCOUNTS } from "./scenario.js";
import { decodeMessage } from "./schema.js";
import { decodeFrames } from "./view_decoder.js";

// A copy of the record without the generated city's objects, which are 99% of its events and which
// no player touches. It is small enough to be checked once per corruption.
export class CompactEvidence {
  #logs = [];
  #lastCityId = 0;

  constructor(run) {
    this.run = run;
  }

  // Passes `entries` through, and keeps their compact form.
  async *collectEntries(shard, entries) {
    this.#logs[shard] = [];
    for await (const entry of entries) {
      yield entry;
      this.#logs[shard].push(this.#compactEntry(entry));
    }
  }

  serialize() {
    const { checkpoints, sessions } = this.run;
    const { shard, index, bytes } = checkpoints
      .filter((checkpoint) => checkpoint.index <= this.#logs[checkpoint.shard].length)
      .sort((first, second) => second.index - first.index)[0];
    const state = decodeMessage("ShardState", bytes);
    state.objects = this.#filterList(state.objects, "id");
    const compactFrame = ({ time, frame, updates, removals }) => ({
      time,
      frame: { ...frame, view: undefined },
      updates: updates.filter((update) => update.state.id > this.#lastCityId),
      removals: removals.filter((id) => id > this.#lastCityId),
    });
    // Every login's actions explain the log, but the frames of five accounts are enough.
    const accounts = [...new Set(sessions.map(({ account }) => account))].slice(1, 4);
    accounts.push(...SCENARIO_ACCOUNTS);
    const compactSession = (session) =>
      accounts.includes(session.account)
        ? { ...session, frames: Array.from(decodeFrames(session), compactFrame) }
        : { ...session, isOmitted: true, frames: [] };
    return JSON.stringify({
      ...this.run,
      lastCityId: this.#lastCityId,
      logs: this.#logs,
      checkpoints: [{ shard, index, state }],
      sessions: sessions.map(compactSession),
    });
  }

  #filterList(list, idField) {
    return list?.filter((element) => element[idField] > this.#lastCityId);
  }

  #compactEntry(entry) {
    if (this.run.isScripted) return entry;
    const { create_world: world, session_record: { batch, handoff } = {} } = entry.record ?? {};
    if (world) {
      this.#lastCityId = Math.max(...world.objects.map(({ id }) => id));
      world.objects = [];
    }
    if (batch) {
      batch.fences = this.#filterList(batch.fences, "object");
      batch.transactions = this.#filterList(batch.transactions, "actor");
      for (const slice of batch.slices ?? []) slice.rows = this.#filterList(slice.rows, "object");
      delete batch.movement;
      batch.slices = batch.slices?.filter(({ rows }) => rows.length > 0);
    }
    if (handoff) {
      handoff.groups = handoff.groups.filter(({ members }) => members[0].object > this.#lastCityId);
    }
    return { ...entry, grants: this.#filterList(entry.grants, "object") };
  }
}
