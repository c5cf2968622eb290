// Turns the held keys into moves. The server has no acceleration, so the car's is simulated here.
import { type Client, getDistance, type WorldObject } from "@nimbara/client";
import { isGameKey } from "./keyboard.js";

const WALKING_SPEED = 4.5; // In m/s, as are the next three.
const RUNNING_SPEED = 8;
const MAX_FORWARD_SPEED = 30;
const MAX_REVERSE_SPEED = 7;
const ACCELERATION = 13; // In m/s², as are the next two.
const BRAKING = 30;
const DRAG = 7;
const TURN_RATE = 2.3; // In rad/s, from FULL_STEERING_SPEED on.
const FULL_STEERING_SPEED = 6;
const TELEPORT_MARGIN_M = 5; // A teleport sets the heading too.

export function findOwnVehicle({ self, objects }: Client): WorldObject | undefined {
  const parent = objects.get(self.parent ?? 0n);
  return parent?.riders.includes(self.id) ? parent : undefined;
}

export class Controls {
  /** Of the driven vehicle; negative in reverse. */
  speed = 0;
  readonly #client: Client;
  readonly #heldKeys = new Set<string>();
  #heading?: number; // While driving.
  #lastPosition = { x: 0, y: 0, z: 0 };

  constructor(client: Client) {
    this.#client = client;
    addEventListener("keydown", (event) => isGameKey(event) && this.#heldKeys.add(event.code));
    addEventListener("keyup", (event) => this.#heldKeys.delete(event.code));
    // A hidden page gets no animation frames, so it must stop at once.
    const stopMoving = () => {
      this.#heldKeys.clear();
      this.speed = 0;
      client.move({ x: 0, y: 0 });
    };
    addEventListener("blur", stopMoving);
    document.addEventListener("visibilitychange", stopMoving);
  }

  /** `elapsed` is the time since the last call, in s. */
  sendMove(elapsed: number): void {
    const isHeld = (...codes: string[]) => Number(codes.some((code) => this.#heldKeys.has(code)));
    const right = isHeld("KeyD", "ArrowRight") - isHeld("KeyA", "ArrowLeft");
    const up = isHeld("KeyW", "ArrowUp") - isHeld("KeyS", "ArrowDown");
    const vehicle = findOwnVehicle(this.#client);
    const driver = vehicle?.riders.find((id) => this.#client.objects.get(id)?.health !== 0);
    if (vehicle && driver === this.#client.self.id) {
      this.#driveVehicle(vehicle, up, right, elapsed);
      return;
    }
    this.speed = 0;
    this.#heading = undefined;
    const speed = isHeld("ShiftLeft", "ShiftRight") ? RUNNING_SPEED : WALKING_SPEED;
    const factor = speed / (Math.hypot(right, up) || 1);
    this.#client.move({ x: right * factor, y: up * factor });
  }

  #driveVehicle(vehicle: WorldObject, throttle: number, steering: number, elapsed: number): void {
    const position = this.#client.getPose(vehicle);
    const isBlocked =
      getDistance(position, this.#lastPosition) < 0.2 * Math.abs(this.speed) * elapsed;
    const maxDistance = MAX_FORWARD_SPEED * elapsed + TELEPORT_MARGIN_M;
    if (getDistance(position, this.#lastPosition) > maxDistance) this.#heading = undefined;
    this.#lastPosition = position;
    const limit = throttle > 0 ? MAX_FORWARD_SPEED : MAX_REVERSE_SPEED;
    const difference = throttle * (isBlocked ? FULL_STEERING_SPEED : limit) - this.speed;
    const isBraking = throttle * this.speed < 0 || isBlocked;
    const rate = isBraking ? BRAKING : throttle === 0 ? DRAG : ACCELERATION;
    this.speed += Math.sign(difference) * Math.min(Math.abs(difference), rate * elapsed);
    const grip = Math.max(-1, Math.min(1, this.speed / FULL_STEERING_SPEED));
    const heading = (this.#heading ?? vehicle.heading) - steering * grip * TURN_RATE * elapsed;
    this.#heading = heading;
    this.#client.move(
      { x: this.speed * Math.cos(heading), y: this.speed * Math.sin(heading) },
      heading,
    );
  }
}
