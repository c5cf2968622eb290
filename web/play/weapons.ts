// Shoots with the first weapon of the inventory at what the pointer is on.
import type { Client, Item } from "@nimbara/client";
import { Vector3 } from "three";
import type { ActionSender } from "./action_sender.js";
import type { Point } from "./area.js";
import { getElement } from "./dom.js";
import type { Scene } from "./graphics/scene.js";
import { addShortcutListener } from "./keyboard.js";
import type { Avatar } from "./physics/avatar.js";
import type { StanceControls } from "./stance.js";

const MUZZLE_OFFSET = new Vector3(0, 0, 1.4);

export function findWeapon({ privateState }: Client): Item | undefined {
  return privateState.inventory.find(({ weaponDamage }) => weaponDamage > 0);
}

export function startWeaponControls(client: Client, avatar: Avatar, scene: Scene, actionSender: ActionSender, stanceControls: StanceControls): void {
  let pointer: Point | undefined;
  let readyTime = 0;
  const fireWeapon = () => {
    const weapon = findWeapon(client);
    const now = performance.now();
    if (!weapon || now < readyTime) return;
    readyTime = now + weapon.attackIntervalMs / client.clockRate;
    const origin = MUZZLE_OFFSET.clone().add(avatar.getPose(client.self));
    const { position, figure } = scene.findAimPoint(pointer ?? { x: innerWidth / 2, y: innerHeight / 2 });
    const direction = position.sub(origin);
    avatar.setHeading(Math.atan2(direction.y, direction.x));
    stanceControls.startAiming(Math.atan2(direction.z, Math.hypot(direction.x, direction.y)));
    scene.showTracer(origin, direction.clone().clampLength(0, weapon.weaponRange).add(origin));
    // The server rewinds the target to its displayed pose.
    const hit = figure && { target: figure.object, targetPosition: figure.pose };
    actionSender.runAction({ label: "Shoot", subject: String(now), send: () => client.shoot(weapon, { origin, direction, ...hit }) });
  };
  addEventListener("pointermove", (event) => (pointer = event));
  addShortcutListener((name) => name === "Q" && fireWeapon());
  getElement("scene").addEventListener("contextmenu", (event) => {
    event.preventDefault();
    fireWeapon();
  });
}
