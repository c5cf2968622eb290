// A canvas that animates between the snapshots of a city.

import { Camera } from "./camera.js";
import { assignSessionColors } from "./colors.js";
import { Renderer } from "./renderer.js";
import { decodeSnapshot, listShards, trackObjects } from "./snapshot.js";

export const pollIntervalMs = 250;
const rateSampleCount = 8;

export class LiveView {
  world = null;
  snapshots = []; // The latest rateSampleCount, oldest first.
  camera;
  #renderer;
  #worldVersion;
  #appliedIndexes = []; // By shard, as of its last answer.

  constructor(canvas, fetchRelief) {
    this.camera = new Camera(canvas);
    this.#renderer = new Renderer(canvas, this.camera, fetchRelief);
  }

  // Calls `fetchWorld` if the latest snapshot has another version of the world than the drawn one.
  async updateWorld(fetchWorld) {
    const { version } = this.snapshots.at(-1).status.definition;
    if (version === this.#worldVersion) return;
    const isFirstWorld = !this.world;
    this.world = await fetchWorld();
    this.#worldVersion = version;
    if (isFirstWorld) this.fitCity();
  }

  fitCity() {
    if (this.world) this.camera.fitBounds(this.world.bounds);
  }

  addSnapshot(buffer) {
    const snapshot = decodeSnapshot(buffer, performance.now());
    const previous = this.snapshots.at(-1);
    assignSessionColors(snapshot.status.nodes.map(({ session }) => session));
    snapshot.tracks = trackObjects(snapshot, previous);
    for (const event of snapshot.status.events) {
      if (Number(event.index) > this.#appliedIndexes[event.shard]) {
        this.#renderer.highlightEvent(event, snapshot.time);
      }
    }
    listShards(snapshot.status).forEach(({ applied_index }, shard) => {
      if (Number(applied_index) > 0) this.#appliedIndexes[shard] = Number(applied_index);
    });
    if (this.snapshots.push(snapshot) > rateSampleCount) this.snapshots.shift();
  }

  drawFrame(now) {
    const snapshot = this.snapshots.at(-1);
    if (!this.world) return;
    const progress = Math.min(1, Math.max(0, now - snapshot.time) / pollIntervalMs);
    this.#renderer.drawFrame(this.world, snapshot, progress, now);
  }
}
