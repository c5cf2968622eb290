// The own character's moves, and the displayed pose of every object.
import { type Box, getHeightRange, ObstacleFinder } from "./collision.js";
import { CorrectionDetector } from "./correction.js";
import type { Request } from "./gateway_connection.js";
import { InputPacer } from "./input_pacer.js";
import {
  decodeLocation,
  encodeHeading,
  encodeLocation,
  encodeVector,
  type Location,
  type LocationInput,
  type Pose,
  type VectorInput,
} from "./geometry.js";
import { MAX_DRIVING_SPEED } from "./interpolation.js";
import type { WorldObject } from "./objects.js";
import { encodePosture, type Posture } from "./posture.js";
import { PREDICTION_HORIZON, Predictor, type Surroundings } from "./prediction.js";
import type * as proto from "./protocol.js";
import type { ObjectId } from "./values.js";
import type { View } from "./view.js";
import { findLevel, type World } from "./world.js";

type MoveMessage = Omit<Extract<Request, { case: "move" }>["value"], "$typeName" | "sequence">;

const MAX_SEND_INTERVAL_MS = 200;
const MAX_WALKING_SPEED = 8; // In m/s.
const MILLIMETERS_PER_METER = 1000;
// The server stops a character 100 steps after its last move.
const REPEAT_STEP_COUNT = 20;

/** What a game with its own physics must respect. */
export interface Steering {
  /** The own coupled group; empty while it does not follow this player's moves. */
  readonly memberIds: ReadonlySet<ObjectId>;
  /** In m/s of game time. */
  readonly maxSpeed: number;
  readonly canFly: boolean;
  /** The buildings and closed doors within 1 s at `maxSpeed`. */
  readonly obstacles: readonly Box[];
}

export class Movement {
  /** The own character's exact saved pose. */
  location: Location = { x: 0, y: 0, z: 0, heading: 0, instance: 0 };
  steering: Steering = { memberIds: new Set(), maxSpeed: 0, canFly: false, obstacles: [] };
  readonly #view: View;
  readonly #pacer = new InputPacer(MAX_SEND_INTERVAL_MS, this.resendMove.bind(this));
  readonly #sendRequest: (request: Request) => void;
  readonly #predictor = new Predictor();
  readonly #obstacleFinder = new ObstacleFinder();
  readonly #correctionDetector = new CorrectionDetector();
  #character?: WorldObject;
  #stepDuration = 0;
  #sequence = 0;
  #headingSequence = 0; // The sequence of the latest move that chose a heading.
  #jumpSequence = 0; // The sequence of the latest move that requested a jump.
  #repositionCount = 0; // The latest one that the game knows of.
  #message?: MoveMessage;
  #posture?: ReturnType<typeof encodePosture>;
  #repeatTimer?: ReturnType<typeof setTimeout>;
  #repeatMove = () => this.setVelocity({ x: 0, y: 0 }, undefined);
  #isStopped = false;
  #parent?: ObjectId;
  #isMoveReplaced = false; // A dismount replaces the saved move with the vehicle's velocity.

  constructor(view: View, sendRequest: (request: Request) => void) {
    this.#view = view;
    this.#sendRequest = sendRequest;
  }

  acceptLogin(lastSequence: number): void {
    this.#sequence = lastSequence;
  }

  setVelocity(velocity: VectorInput, requestedHeading: number | undefined): void {
    const { x, y, z = 0 } = velocity;
    const velocityMmPerS = encodeVector(velocity, MILLIMETERS_PER_METER);
    const hasHeading = requestedHeading !== undefined || x !== 0 || y !== 0;
    const ownHeading = () => this.#predictor.getPose(performance.now()).heading;
    const getHeading = () => requestedHeading ?? (x === 0 && y === 0 ? ownHeading() : Math.atan2(y, x));
    const message = { velocityMmPerS, heading: encodeHeading(getHeading()) };
    if (!this.#isMoveReplaced && JSON.stringify(message) === JSON.stringify(this.#message)) return;
    const sendMove = () => {
      const heading = getHeading();
      this.#sendMove({ velocityMmPerS, heading: encodeHeading(heading) }, hasHeading);
      const sendTime = performance.now();
      this.#predictor.addMove({
        sequence: this.#sequence,
        sendTime,
        velocity: { x, y, z },
        heading,
      });
      if (this.#isStopped || (x === 0 && y === 0 && z === 0)) return;
      this.#repeatTimer = setTimeout(sendMove, REPEAT_STEP_COUNT * this.#stepDuration);
    };
    this.#repeatMove = sendMove;
    sendMove();
  }

  setPosture(posture: Partial<Posture>): void {
    const encoded = encodePosture(posture);
    this.#isMoveReplaced ||= JSON.stringify(encoded) !== JSON.stringify(this.#posture);
    this.#posture = encoded;
  }

  /** Sends the latest move with a new sequence, and returns that. */
  repeatMove(): number {
    this.#repeatMove();
    return this.#sequence;
  }

  requestJump(): void {
    this.#jumpSequence = this.#sequence + 1;
    this.#repeatMove();
  }

  reportPose(pose: LocationInput, repositionCount = this.#repositionCount): number {
    const location = { z: 0, heading: 0, instance: this.location.instance, ...pose };
    this.#sendMove({ ...encodeLocation(location), repositionCount });
    this.#repeatMove = () => void this.reportPose(location, repositionCount);
    this.#correctionDetector.addReport(this.#sequence, location);
    const sendTime = performance.now();
    const velocity = { x: 0, y: 0, z: 0 };
    this.#predictor.addMove({
      sequence: this.#sequence,
      sendTime,
      velocity,
      heading: location.heading,
    });
    return this.#sequence;
  }

  resendMove(): void {
    if (!this.#message) return;
    const jumpSequence = BigInt(this.#jumpSequence > (this.#character?.lastMoveSequence ?? 0) ? this.#jumpSequence : 0);
    // The displayed heading may precede a teleport. A move can replace an unsaved one, and then carries its heading.
    const keepsHeading = this.#headingSequence < this.#sequence && this.#headingSequence <= (this.#character?.lastMoveSequence ?? 0);
    this.#pacer.recordSend(this.#sequence);
    this.#sendRequest({
      case: "move",
      value: { ...this.#message, keepsHeading, posture: this.#posture, jumpSequence, sequence: BigInt(this.#sequence) },
    });
  }

  stopRepeating(): void {
    this.#isStopped = true;
    this.#pacer.cancelSend();
    clearTimeout(this.#repeatTimer);
  }

  /** Returns whether the frame corrects the reported pose. */
  applyFrame(
    frame: proto.Frame,
    character: WorldObject,
    world: World,
    clockRate: number,
    now: number,
  ): boolean {
    this.#character = character;
    this.#pacer.recordConfirmation(character.lastMoveSequence);
    this.#isMoveReplaced ||= character.parent !== this.#parent;
    this.#parent = character.parent;
    this.#stepDuration = world.stepDurationMs;
    const formerHeading = this.location.heading;
    if (frame.ownPose) this.location = decodeLocation(frame.ownPose);
    const group = this.#collectGroup(character);
    const { maxSpeed, canFly } = getMovementLimits(character, group, world);
    const radius = (maxSpeed * PREDICTION_HORIZON) / 1000;
    const boxes = this.#obstacleFinder.collectBoxes(world, this.#view.doors, this.location, radius);
    this.steering = { memberIds: new Set(maxSpeed > 0 ? group.map(({ id }) => id) : []), maxSpeed, canFly, obstacles: boxes };
    const surroundings: Surroundings = { world, boxes, maxSpeed, clockRate, heights: getHeightRange(world, this.location, canFly) };
    const { tick, lastMoveSequence, velocity } = character;
    // A teleport has turned the character.
    this.#isMoveReplaced ||= maxSpeed > 0 && lastMoveSequence === this.#sequence && this.location.heading !== formerHeading &&
      encodeHeading(this.location.heading) !== this.#message?.heading;
    if (frame.ownPose) {
      this.#predictor.reconcile({ pose: this.location, slot: Number(frame.slot), lastMoveSequence }, surroundings, now);
    } else {
      this.#predictor.setSurroundings(surroundings, now);
    }
    return this.#correctionDetector.detectCorrection(
      { location: this.location, tick, lastMoveSequence, isMoving: Math.hypot(velocity.x, velocity.y, velocity.z) > 0 },
      findLevel(world, this.location.instance) !== undefined,
    );
  }

  /** Returns whether the server has set the pose of a character whose latest move is a report. */
  acceptRepositionCount(count: number): boolean {
    if (count === this.#repositionCount) return false;
    this.#repositionCount = count;
    this.#correctionDetector.discardReports();
    return this.#message?.position !== undefined;
  }

  getPose(object: WorldObject, now: number): Pose {
    const character = this.#character;
    if (character && this.steering.memberIds.has(object.id)) {
      const pose = this.#predictor.getPose(now);
      pose.x += object.x - character.x;
      pose.y += object.y - character.y;
      pose.z += object.z - character.z;
      return pose;
    }
    const pose = { x: object.x, y: object.y, z: object.z, heading: object.heading };
    return this.#view.entries.get(object.id)?.track.samplePose(now, pose) ?? pose;
  }

  #sendMove(message: MoveMessage, hasHeading = true): void {
    clearTimeout(this.#repeatTimer);
    this.#message = message;
    this.#isMoveReplaced = false;
    ++this.#sequence;
    if (hasHeading) this.#headingSequence = this.#sequence;
    this.#pacer.requestSend();
  }

  #collectGroup(character: WorldObject): WorldObject[] {
    const members = new Set([character]);
    for (const member of members) {
      for (const id of member.links) {
        const linked = this.#view.objects.get(id);
        if (linked) members.add(linked);
      }
    }
    return [...members];
  }
}

// Of the members of a cycle, one with the highest rank leads the group.
const LEADER_RANKS: Partial<Record<WorldObject["kind"], number>> = { player_character: 1, npc_pedestrian: 1, npc_vehicle: 2, player_vehicle: 2, container: 3 };

// Returns the member that `group` follows, or nothing if that one is not in view.
function findRoot(character: WorldObject, group: WorldObject[]): WorldObject | undefined {
  const path: WorldObject[] = [];
  let member: WorldObject | undefined = character;
  while (member && !path.includes(member)) {
    const parent: ObjectId | undefined = member.parent;
    if (parent === undefined) return member;
    path.push(member);
    member = group.find(({ id }) => id === parent);
  }
  const getRank = ({ kind }: WorldObject) => LEADER_RANKS[kind] ?? 4;
  return member && path.slice(path.indexOf(member)).sort((first, second) => getRank(second) - getRank(first) || Number(first.id - second.id))[0];
}

// The speed is 0 unless `group` follows the moves of `character`.
function getMovementLimits(character: WorldObject, group: WorldObject[], world: World): Pick<Steering, "maxSpeed" | "canFly"> {
  const immobile = { maxSpeed: 0, canFly: false };
  if (character.health === 0 || group.some(({ isFrozen }) => isFrozen)) return immobile;
  const root = findRoot(character, group);
  const driver = root?.riders.find((id) => group.some((member) => member.id === id && member.health > 0));
  if (!root || (root !== character && driver !== character.id)) return immobile;
  const type = world.types.get(root.typeName);
  return { maxSpeed: type?.maxSpeed ?? (root === character ? MAX_WALKING_SPEED : MAX_DRIVING_SPEED), canFly: type?.canFly ?? false };
}
