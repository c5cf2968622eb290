// Connects the page's physics to the city, as a game engine would: it simulates the own body,
// reports its pose, and moves it back at a correction. A body at rest sleeps, and follows the saved pose.
import { type Client, findLevel, getDistance, getTurn, type Location, type Pose, type WorldObject } from "@nimbara/client";
import { MathUtils, Vector3 } from "three";
import type { LevelLoader } from "../level.js";
import { Body, JUMP_HEIGHT } from "./body.js";
import type { Solids } from "./collider.js";

const WALKING_SPEED = 4.5; // In m/s, as are the next four.
const RUNNING_SPEED = 8;
const MAX_FORWARD_SPEED = 30;
const MAX_REVERSE_SPEED = 7;
const FULL_STEERING_SPEED = 6;
const SPEED_LIMIT_FRACTION = 0.95; // The server needs the rest to make up for a late report.
const CLIMB_RATE_FRACTION = 0.3; // A diagonal flight then stays below the speed limit.
const ACCELERATION = 13; // In m/s², as are the next two.
const BRAKING = 30;
const DRAG = 7;
const CAR_TURN_RATE = 2.3; // In rad/s, from FULL_STEERING_SPEED on.
const WALKING_TURN_RATE = 14;
const WALKING_RADIUS = 0.3; // In meters, as are the next two.
const CAR_RADIUS = 0.95;
const TELEPORT_MARGIN = 5;
const MAX_STEP_MS = 17;
const MAX_CATCH_UP_MS = 250;
const REPORT_INTERVAL_MS = 20; // The gateway accepts 60 moves per second.
const SIDESTEP_DURATION_MS = 350;
const SLEEP_DELAY_MS = 200;
const MAX_UNSAVED_MS = 1000; // The body waits for a city that has saved no report for this long.
const CORRECTION_TIME_CONSTANT_MS = 100;

/** What the player asks for. */
export interface Command {
  /** From -1 to 1, as are `right` and `up`. */
  forward: number;
  right: number;
  /** It applies only to a type that can fly. */
  up: number;
  isRunning: boolean;
  /** The direction that is forward on foot. */
  viewHeading: number;
}

export function findOwnVehicle({ self, objects }: Client): WorldObject | undefined {
  const parent = objects.get(self.parent ?? 0n);
  return parent?.riders.includes(self.id) ? parent : undefined;
}

function approachValue(value: number, target: number, maxChange: number): number {
  return MathUtils.clamp(target, value - maxChange, value + maxChange);
}

export class Avatar {
  correctionCount = 0;
  /** The speed of the driven vehicle, in m/s; negative in reverse. */
  speed = 0;
  readonly #client: Client;
  readonly #levelLoader: LevelLoader;
  readonly #body = new Body();
  readonly #displayOffset = new Vector3(); // It hides the jump of a correction, and fades.
  #state: "asleep" | "awake" = "asleep";
  #heading = 0;
  #coupling = "";
  #time = performance.now(); // The time of the body's state.
  #motionTime = 0;
  #sidestep = { heading: 0, endTime: 0 };
  #report = { sequence: 0, time: 0 };
  #acknowledgement = { sequence: 0, time: 0 };

  constructor(client: Client, levelLoader: LevelLoader) {
    this.#client = client;
    this.#levelLoader = levelLoader;
    client.on("correction", (location) => this.#applyCorrection(location));
    client.on("frame", () => this.#followSavedState());
    this.#followSavedState();
  }

  /** Returns the pose to draw of any object. */
  getPose(object: WorldObject, now = performance.now()): Pose {
    const { self, steering } = this.#client;
    if (!steering.memberIds.has(object.id)) return this.#client.getPose(object, now);
    const { x, y, z } = this.#body.position.clone().add(this.#displayOffset).add(object).sub(self);
    return { x, y, z, heading: this.#heading };
  }

  /** Leaves the body to the server until the next command. */
  stopReporting(heading?: number): void {
    this.#state = "asleep";
    this.speed = 0;
    this.#body.endFall();
    this.#client.move({ x: 0, y: 0 }, heading);
  }

  /** Makes sure that a move follows, which carries the client's posture. */
  requestMove(): void {
    if (this.#state === "asleep") this.stopReporting();
  }

  /** Turns a character that is on foot. */
  setHeading(heading: number): void {
    if (findOwnVehicle(this.#client)) return;
    if (this.#state === "awake") this.#heading = heading;
    else this.stopReporting(heading);
  }

  /** Walks out of the vehicle's model: the server leaves a former rider at its center. */
  startSidestep(): void {
    this.#sidestep = { heading: this.#heading + Math.PI / 2, endTime: performance.now() + SIDESTEP_DURATION_MS };
  }

  startJump(): void {
    const { world, location } = this.#client;
    const hasHeadroom = findLevel(world, location.instance) !== undefined || location.z + JUMP_HEIGHT <= world.flightCeiling;
    if (hasHeadroom && !findOwnVehicle(this.#client) && this.#wakeBody()) this.#body.startJump();
  }

  /** Simulates the time up to `now`, during which `input` has held. */
  advanceTo(now: number, input: Command): void {
    const { heading: viewHeading, endTime } = this.#sidestep;
    const command = this.#time < endTime ? { ...input, forward: 1, right: 0, viewHeading } : input;
    const elapsed = Math.min(MAX_CATCH_UP_MS, now - this.#time);
    if (elapsed <= 0) return;
    this.#time = now;
    this.#displayOffset.multiplyScalar(Math.exp(-elapsed / CORRECTION_TIME_CONSTANT_MS));
    const hasCommand = command.forward !== 0 || command.right !== 0 || (command.up !== 0 && this.#client.steering.canFly);
    if (hasCommand) this.#wakeBody();
    if (this.#state === "asleep" || now - this.#acknowledgement.time > MAX_UNSAVED_MS) return;

    const client = this.#client;
    if (hasCommand || this.speed !== 0 || !this.#body.isOnGround) {
      const stepCount = Math.ceil(elapsed / MAX_STEP_MS);
      for (let index = 0; index < stepCount; ++index) this.#takeStep(command, (client.clockRate * elapsed) / stepCount / 1000);
      this.#motionTime = now;
    }
    if (this.#report.time < this.#motionTime) {
      if (now - this.#report.time >= REPORT_INTERVAL_MS) this.#reportPose();
    } else if (now - this.#motionTime > SLEEP_DELAY_MS && this.#acknowledgement.sequence >= this.#report.sequence) {
      const { x, y, z } = client.self.velocity;
      if (Math.hypot(x, y, z) === 0) this.stopReporting();
    }
  }

  #wakeBody(): boolean {
    const { self, steering } = this.#client;
    // The server ends a fall that it has begun: a slower report of it would be corrected.
    if (this.#state === "asleep" && steering.maxSpeed > 0 && self.velocity.z === 0 && !this.#levelLoader.notice) {
      this.#state = "awake";
      this.#acknowledgement.time = this.#time;
    }
    return this.#state === "awake";
  }

  #reportPose(): void {
    const { x, y, z } = this.#body.position;
    this.#report = { sequence: this.#client.reportPose({ x, y, z, heading: this.#heading }), time: this.#time };
  }

  // Returns whether the move is a teleport.
  #moveBody(location: Location): boolean {
    const { position } = this.#body;
    const isTeleport = getDistance(position, location) > TELEPORT_MARGIN + (Math.abs(this.speed) * MAX_UNSAVED_MS) / 1000;
    this.#displayOffset.add(position).sub(location).multiplyScalar(isTeleport ? 0 : 1);
    position.copy(location);
    return isTeleport;
  }

  #applyCorrection(location: Location): void {
    if (this.#state === "asleep") return;
    ++this.correctionCount;
    if (this.#moveBody(location)) this.#heading = location.heading;
    this.#reportPose();
  }

  #followSavedState(): void {
    const { self, location, steering } = this.#client;
    if (self.lastMoveSequence !== this.#acknowledgement.sequence) {
      this.#acknowledgement = { sequence: self.lastMoveSequence, time: performance.now() };
    }
    const coupling = [self.parent, location.instance, steering.maxSpeed, this.#levelLoader.notice].join();
    if (coupling !== this.#coupling) this.stopReporting();
    this.#coupling = coupling;
    if (this.#state === "awake") return;
    this.#moveBody(location);
    this.#heading = location.heading;
  }

  #takeStep(command: Command, duration: number): void {
    const { world, location, steering } = this.#client;
    const solids: Solids = {
      triangles: this.#levelLoader.level?.triangles,
      boxes: steering.obstacles,
      floorHeight: findLevel(world, location.instance)?.floorHeight ?? 0,
      bounds: world.bounds,
    };
    const maxSpeed = SPEED_LIMIT_FRACTION * steering.maxSpeed;
    this.#body.climbRate = steering.canFly ? command.up * Math.min(WALKING_SPEED, CLIMB_RATE_FRACTION * maxSpeed) : undefined;
    if (findOwnVehicle(this.#client)) this.#driveVehicle(solids, command, maxSpeed, duration);
    else this.#moveOnFoot(solids, command, maxSpeed, duration);
  }

  #moveOnFoot(solids: Solids, { forward, right, isRunning, viewHeading }: Command, maxSpeed: number, duration: number): void {
    const speed = forward === 0 && right === 0 ? 0 : Math.min(maxSpeed, isRunning ? RUNNING_SPEED : WALKING_SPEED);
    const direction = viewHeading - Math.atan2(right, forward);
    if (speed > 0) this.#heading += approachValue(0, getTurn(this.#heading, direction), WALKING_TURN_RATE * duration);
    this.#body.radius = WALKING_RADIUS;
    this.#body.advance(solids, speed * Math.cos(direction), speed * Math.sin(direction), duration);
  }

  #driveVehicle(solids: Solids, { forward, right }: Command, maxSpeed: number, duration: number): void {
    const targetSpeed = forward * Math.min(maxSpeed, forward > 0 ? MAX_FORWARD_SPEED : MAX_REVERSE_SPEED);
    const rate = forward * this.speed < 0 ? BRAKING : forward === 0 ? DRAG : ACCELERATION;
    const speed = approachValue(this.speed, targetSpeed, rate * duration);
    this.#heading -= right * MathUtils.clamp(speed / FULL_STEERING_SPEED, -1, 1) * CAR_TURN_RATE * duration;
    const start = this.#body.position.clone();
    this.#body.radius = CAR_RADIUS;
    this.#body.advance(solids, speed * Math.cos(this.#heading), speed * Math.sin(this.#heading), duration);
    // A collision takes the speed, except what the car needs to steer away.
    const remainingSpeed = Math.max(FULL_STEERING_SPEED, start.distanceTo(this.#body.position) / duration);
    this.speed = approachValue(0, speed, remainingSpeed);
  }
}
