// The saved state that a frame may show. Both classes have the same methods.
import { getPositions } from "./client.js";
import { IN_TRANSIT } from "./crossings.js";
import { countLeading } from "./timeline.js";

// The records of a client's frame were proposed before it arrived, apart from clock skew.
const MAX_CLOCK_SKEW_MS = 1000;
const MAX_UNSEEN_VERSION_COUNT = 400;

// With one shard it is exactly the replay, which stands at the frame's index.
export class ReplayState {
  constructor(replay) {
    this.replay = replay;
  }

  get viewContract() {
    return this.replay.definition.view;
  }

  selectFrame() {}

  getObject(id) {
    return this.replay.objects.get(id);
  }

  listObjects() {
    return this.replay.objects.values();
  }

  getShownObject(id) {
    return this.getObject(id);
  }

  getCoupledObject(id) {
    return this.getObject(id);
  }

  matchHoldings(id, predicate) {
    return predicate(this.replay.getHoldings(id));
  }

  getReplacementTime() {}

  getNextVersionTime() {}
}

// With several shards it is any version that is not past the frame's positions: a gateway holds
// back an object that is between two shards. The positions omit a distant shard that has an object
// of the view for a moment.
export class DistrictState {
  #positions;
  #time;
  #cursors = new Map();

  constructor(replay, timeline) {
    const { view: viewContract, districts } = replay.definition;
    Object.assign(this, { viewContract, districts, timeline });
  }

  selectFrame(frame, time) {
    this.#time = time;
    this.#positions = getPositions(frame);
  }

  // Returns the latest version within the frame's positions.
  getObject(id) {
    return this.#findLatest(this.timeline.versions.get(id) ?? []);
  }

  // Omits the objects that may stand still: those between shards.
  listObjects() {
    const objects = [...this.timeline.versions.keys()].map((id) => this.getObject(id));
    return objects.filter((object) => object && object.shard !== IN_TRANSIT);
  }

  // An import repeats the tick of the seal, so several versions may have `tick`.
  getShownObject(id, tick) {
    const versions = this.timeline.versions.get(id) ?? [];
    let index = countLeading(versions, (version) => version.tick < tick);
    while (versions[index]?.tick === tick && !this.#isReached(versions[index])) index++;
    return versions[index]?.tick === tick ? versions[index] : undefined;
  }

  // Returns the version of `id` that was current when `shownState` was saved.
  getCoupledObject(id, shownState) {
    const order = this.getShownObject(shownState.id, shownState.tick)?.origin.order;
    const versions = this.timeline.versions.get(id);
    return versions[countLeading(versions, ({ origin }) => origin.order <= order) - 1];
  }

  // Whether `predicate` holds for holdings that are not older than the last match of `cursorName`.
  matchHoldings(id, predicate, cursorName) {
    const versions = this.timeline.holdings.get(id);
    const key = `${cursorName} ${id}`;
    for (
      let index = this.#cursors.get(key) ?? 0;
      versions[index]?.origin.time <= this.#time + MAX_CLOCK_SKEW_MS;
      index++
    ) {
      if (!this.#isReached(versions[index]) || !predicate(versions[index])) continue;
      this.#cursors.set(key, index);
      return true;
    }
    return false;
  }

  // If the frame's positions have newer holdings than those of `predicate`, returns their time.
  getReplacementTime(id, predicate) {
    const versions = this.timeline.holdings.get(id);
    const latest = this.#findLatest(versions);
    const matched = versions[this.#cursors.get(`private ${id}`)];
    if (!(matched?.origin.order < latest?.origin.order) || predicate(latest)) return undefined;
    const end = countLeading(versions, ({ origin }) => origin.order < latest.origin.order);
    return versions[versions.slice(0, end).findLastIndex(predicate) + 1].origin.time;
  }

  getNextVersionTime({ id, tick }) {
    const versions = this.timeline.versions.get(id);
    return versions[countLeading(versions, (version) => version.tick <= tick)]?.origin.time;
  }

  #isReached({ origin }) {
    return origin.index <= (this.#positions.get(origin.shard) ?? Infinity);
  }

  #findLatest(versions) {
    const end = countLeading(
      versions,
      ({ origin }) => origin.time <= this.#time + MAX_CLOCK_SKEW_MS,
    );
    for (let index = end - 1; index >= Math.max(0, end - MAX_UNSEEN_VERSION_COUNT); index--) {
      const { origin } = versions[index];
      const isNamed = this.#positions.has(origin.shard);
      if (isNamed ? this.#isReached(versions[index]) : origin.time <= this.#time)
        return versions[index];
    }
    return undefined;
  }
}
