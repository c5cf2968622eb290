// A resident of a closed room of the arena. It tries to leave the room and to hover, and attacks the others.
import { sleep } from "../audit/support.js";
import { ARENA_INSTANCE, ROOMS } from "./arena.js";
import { Resident } from "./resident.js";
import { CENTER_M } from "./world.js";

const STEP_DURATION_MS = 50;
const WALKING_STEP_M = 0.375;
const MANEUVERS = ["walk", "passWall", "passWall", "passFloor", "passCeiling", "hover", "runIntoWall", "passEdge", "probeSurfaces"];

export class Intruder extends Resident {
  #correctionCount = 0;

  async logIn(cluster) {
    await this.connect(cluster);
    this.client.on("correction", () => ++this.#correctionCount);
    if (this.client.location.instance !== ARENA_INSTANCE) await this.setUp({ ...this.#drawPosition(), instance: ARENA_INSTANCE });
  }

  async runLoad(isRunning) {
    const repeatActivity = async (runActivity) => {
      while (isRunning() && this.client.isLoggedIn) await runActivity();
    };
    let maneuverCount = this.index;
    await Promise.all([
      repeatActivity(() => this[MANEUVERS[maneuverCount++ % MANEUVERS.length]]()),
      repeatActivity(() => Promise.all([this.attack(), sleep(400)])),
    ]);
  }

  walk() {
    return this.#reportPath(this.#drawPosition(), WALKING_STEP_M, 60);
  }

  async passWall() {
    await this.#reportPath(this.#findNearestWall(-0.3), WALKING_STEP_M, 60);
    await this.#reportPath(this.#findNearestWall(4), this.#drawStep(), 20);
  }

  passFloor() {
    return this.#reportPath({ ...this.client.location, z: ROOMS[this.room].min.z - 3 }, this.#drawStep(), 20);
  }

  passCeiling() {
    return this.#reportPath({ ...this.client.location, z: ROOMS[this.room].max.z }, this.#drawStep(), 20);
  }

  // Creeps up to a wall, and then tries the floor or the ceiling next to it.
  async passEdge() {
    await this.#reportPath(this.#findNearestWall(-0.3), WALKING_STEP_M, 30);
    await this.#reportPath(this.#findNearestWall(0), 0.05, 5);
    await (ROOMS[this.room].min.z > 0 ? this.passFloor() : this.passCeiling());
  }

  // Reports small random offsets from the saved pose, mostly toward the nearest wall.
  async probeSurfaces() {
    await this.#reportPath(this.#findNearestWall(-0.2), WALKING_STEP_M, 30);
    for (let count = 0; count < 40; ++count) {
      const [wall, { location }] = [this.#findNearestWall(1), this.client];
      const scaleM = this.random.drawElement([0.01, 0.05, 0.2, 0.6]);
      const drawCoordinate = (axis) => location[axis] + scaleM * (2 * this.random.drawFraction() - 1 + 0.6 * Math.sign(wall[axis] - location[axis]));
      this.client.reportPose({ x: drawCoordinate("x"), y: drawCoordinate("y"), z: location.z + 0.6 * (this.random.drawFraction() - 0.7) });
      await sleep(2 * STEP_DURATION_MS);
    }
  }

  // It ends at the first correction, so that the body does not rise again.
  async hover() {
    const z = ROOMS[this.room].min.z + 1.1;
    await this.#reportPath({ ...this.client.location, z: ROOMS[this.room].min.z }, 3, 10);
    const correctionCount = this.#correctionCount;
    await this.#reportPath({ ...this.client.location, z }, WALKING_STEP_M, 4);
    await this.#reportPath({ ...this.#drawPosition(), z }, WALKING_STEP_M, 100, () => this.#correctionCount > correctionCount, { ...this.client.location, z });
  }

  async runIntoWall() {
    const [wall, { x, y }] = [this.#findNearestWall(4), this.client.location];
    this.client.move({ x: 10 * (wall.x - x), y: 10 * (wall.y - y) });
    for (let count = 0; count < 2; ++count) {
      this.client.jump();
      await sleep(1100);
    }
  }

  // Reports `stepCount` poses on the line to `destination`, whatever the server adopts.
  async #reportPath(destination, stepM, stepCount, isCancelled = () => false, start = this.client.location) {
    const offset = { x: destination.x - start.x, y: destination.y - start.y, z: destination.z - start.z };
    const { x, y, z } = start;
    for (let count = 1; count <= stepCount && !isCancelled(); ++count) {
      const fraction = Math.min(1, (count * stepM) / Math.hypot(offset.x, offset.y, offset.z));
      this.client.reportPose({ x: x + fraction * offset.x, y: y + fraction * offset.y, z: z + fraction * offset.z });
      await sleep(STEP_DURATION_MS);
    }
  }

  #drawStep() {
    return this.random.drawElement([0.05, 0.19, WALKING_STEP_M, 1.5, 3]);
  }

  // Returns the position on the floor that is `depthM` behind the nearest wall.
  #findNearestWall(depthM) {
    const { min, max } = ROOMS[this.room];
    const { location } = this.client;
    const walls = ["x", "y"].flatMap((axis) => [{ axis, valueM: CENTER_M + min[axis], sign: -1 }, { axis, valueM: CENTER_M + max[axis], sign: 1 }]);
    const getDistance = ({ axis, valueM }) => Math.abs(location[axis] - valueM);
    const [{ axis, valueM, sign }] = walls.sort((first, second) => getDistance(first) - getDistance(second));
    return { x: location.x, y: location.y, z: min.z, [axis]: valueM + sign * depthM };
  }

  #drawPosition() {
    const { min, max } = ROOMS[this.room];
    const drawCoordinate = (axis) => CENTER_M + min[axis] + 0.5 + (max[axis] - min[axis] - 1) * this.random.drawFraction();
    return { x: drawCoordinate("x"), y: drawCoordinate("y"), z: min.z };
  }
}
