// The interaction "shoot": it fires the first weapon of the inventory at what the pointer is on.
import type { Client, Item, WorldObject } from "@nimbara/client";
import type { Game } from "@nimbara/client/game";
import { Vector3 } from "three";
import type { Point } from "./area.js";
import { getElement } from "./dom.js";
import type { Scene } from "./graphics/scene.js";
import type { Avatar } from "./physics/avatar.js";
import type { StanceControls } from "./stance.js";

const MUZZLE_OFFSET = new Vector3(0, 0, 1.4);
const HIT_REPORT_TIMEOUT_MS = 2000;

function findWeapon({ privateState }: Client): Item | undefined {
  return privateState.inventory.find(({ weaponDamage }) => weaponDamage > 0);
}

export function addWeaponControls(game: Game, client: Client, avatar: Avatar, scene: Scene, stanceControls: StanceControls): void {
  const canvas = getElement("scene");
  let pointer: Point | undefined;
  let readyTime = 0;
  let latestShot: { target?: WorldObject; time: number } | undefined;
  const fireWeapon = () => {
    const weapon = findWeapon(client);
    const now = performance.now();
    if (!weapon || now < readyTime) return undefined;
    readyTime = now + weapon.attackIntervalMs / client.clockRate;
    const origin = MUZZLE_OFFSET.clone().add(avatar.getPose(client.self));
    // A touch screen has no pointer, so the tapped object is the target.
    const { position, figure } = (game.isTouchScreen && scene.findSelectedAimPoint()) || scene.findAimPoint(pointer ?? { x: innerWidth / 2, y: innerHeight / 2 });
    const direction = position.sub(origin);
    avatar.setHeading(Math.atan2(direction.y, direction.x));
    stanceControls.startAiming(Math.atan2(direction.z, Math.hypot(direction.x, direction.y)));
    scene.showTracer(origin, direction.clone().clampLength(0, weapon.weaponRange).add(origin));
    const soundPath = client.world.types.get(weapon.typeName)?.appearance.sounds.get("use");
    if (soundPath) game.playSound(soundPath);
    latestShot = { target: figure?.object, time: now };
    // The server rewinds the target to its displayed pose.
    const hit = figure && { target: figure.object, targetPosition: figure.pose };
    return game.sendAction({ label: "Shoot", subject: String(now), send: () => client.shoot(weapon, { origin, direction, ...hit }) });
  };
  // A shot's result does not tell whether it has counted.
  game.on("change", (object, previous) => {
    if (object !== latestShot?.target || object.health >= previous.health || performance.now() > latestShot.time + HIT_REPORT_TIMEOUT_MS) return;
    game.showToast(`${game.getName(object)} lost ${previous.health - object.health} health`);
  });
  game.addInteraction({ id: "shoot", key: "Q", findOffer: () => findWeapon(client) && { label: "Shoot", run: fireWeapon } });
  game.onUpdate(() => canvas.classList.toggle("aiming", findWeapon(client) !== undefined));
  addEventListener("pointermove", (event) => event.pointerType === "mouse" && (pointer = event));
  canvas.addEventListener("contextmenu", (event) => {
    event.preventDefault();
    if (!game.isTouchScreen) void fireWeapon(); // There a long press opens the menu.
  });
}
