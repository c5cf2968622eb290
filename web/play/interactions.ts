// What the player can do where it stands, and the keys for that.
import { type ActionResult, type Client, getDistance, type Item, type Kind, type WorldObject } from "@nimbara/client";
import type { ActionSender, PlayerAction } from "./action_sender.js";
import { formatCash, getName } from "./appearance.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { addShortcutListener } from "./keyboard.js";
import type { Offers } from "./offers.js";
import { type Avatar, findOwnVehicle } from "./physics/avatar.js";
import { findWeapon } from "./weapons.js";

interface Interaction {
  key: string;
  label: string;
  run?: () => void;
}

// The saved positions lag behind the displayed ones.
const REACH_FRACTION = 0.9;

/** Returns the nearest other object within the interaction radius for which `isMatch` holds. */
export function findNearestWhere(client: Client, isMatch: (object: WorldObject) => boolean) {
  let nearest: WorldObject | undefined;
  let nearestDistance = client.world.interactionRadius * REACH_FRACTION;
  for (const object of client.objects.values()) {
    if (!isMatch(object) || object === client.self) continue;
    const distance = getDistance(object, client.location);
    if (distance < nearestDistance) [nearest, nearestDistance] = [object, distance];
  }
  return nearest;
}

export function findNearest(client: Client, ...kinds: Kind[]): WorldObject | undefined {
  return findNearestWhere(client, ({ kind }) => kinds.includes(kind));
}

/** Returns the action that calls `send` with `object`, labelled with `verb` and the object's name. */
export function createObjectAction<Subject extends Item | WorldObject>(
  verb: string,
  object: Subject,
  send: (object: Subject) => Promise<ActionResult>,
): PlayerAction {
  return { label: `${verb} ${getName(object)}`, subject: object.id, send: () => send(object) };
}

/** Offers one unit at its price to the nearest player. */
export function offerItem(client: Client, actionSender: ActionSender, item: Item): void {
  const partner = findNearest(client, "player_character");
  if (!partner) return;
  actionSender.runAction(
    {
      label: `Offer ${getName(item)} to ${getName(partner)}`,
      subject: item.id,
      send: () => client.actions.offerTrade(partner, { item }, { cash: item.price }),
    },
    `Offered ${getName(item)} to ${getName(partner)}`,
  );
}

export function toggleLock({ actions }: Client, actionSender: ActionSender, object: WorldObject): void {
  const [send, verb] = object.isLocked ? [actions.unlock, "Unlock"] : [actions.lock, "Lock"];
  actionSender.runAction(createObjectAction(verb, object, send), `${verb}ed: ${getName(object)}`);
}

export class Interactions {
  readonly #client: Client;
  readonly #avatar: Avatar;
  readonly #actionSender: ActionSender;
  readonly #offers: Offers;
  readonly #findFirstItem: () => Item | undefined;
  #interactions: Interaction[] = [];
  #openTrunkId?: bigint;

  constructor(client: Client, avatar: Avatar, actionSender: ActionSender, offers: Offers, findFirstItem: () => Item | undefined) {
    this.#client = client;
    this.#avatar = avatar;
    this.#actionSender = actionSender;
    this.#offers = offers;
    this.#findFirstItem = findFirstItem;
    addShortcutListener((name) => this.#interactions.find(({ key }) => key === name)?.run?.());
  }

  /** The shop, container or trunk whose contents the player sees. */
  findHolder(): WorldObject | undefined {
    const vehicle = findNearestWhere(this.#client, ({ id }) => id === this.#openTrunkId && !this.#client.self.parent);
    this.#openTrunkId = vehicle?.id;
    return vehicle ?? findNearest(this.#client, "shop", "container");
  }

  updateHints(): void {
    const interactions = (this.#interactions = this.#listInteractions());
    getElement("scene").style.cursor = findWeapon(this.#client) ? "crosshair" : "";
    updateChildren("hints", JSON.stringify(interactions), () =>
      interactions.map(({ key, label }) =>
        createElement("li", "", createElement("kbd", "", key), label),
      ),
    );
  }

  #listInteractions(): Interaction[] {
    const client = this.#client;
    const actionSender = this.#actionSender;
    const { actions, self } = client;
    const runAction = (action: PlayerAction) => actionSender.runAction(action);
    if (self.health === 0)
      return [{ key: "R", label: "Respawn", run: () => runAction({ label: "Respawn", send: actions.respawn }) }];
    const ownVehicle = findOwnVehicle(client);
    const interactions: Interaction[] = [];
    const driver = ownVehicle?.riders.find((id) => client.objects.get(id)?.health !== 0);
    if (!ownVehicle) interactions.push({ key: "WASD", label: "Walk" });
    else if (driver === self.id) interactions.push({ key: "WASD", label: "Drive" });
    const add = (key: string, label: string, run: () => void) =>
      interactions.push({ key, label, run });

    if (findWeapon(client)) interactions.push({ key: "Q", label: "Shoot" });
    const vehicle = findNearest(client, "player_vehicle");
    if (ownVehicle) {
      const leaveVehicle = async () => {
        const result = await actions.dismount();
        if (result.isOk) this.#avatar.startSidestep();
        return result;
      };
      add("F", "Get out", () => runAction({ label: "Get out", send: leaveVehicle }));
    } else if (self.parent) {
      add("F", "Break free", () => runAction({ label: "Break free", send: actions.release }));
    } else if (vehicle) {
      add("F", `Get in: ${getName(vehicle)}`, () => {
        this.#avatar.stopReporting(vehicle.heading); // The vehicle takes its driver's heading.
        runAction(createObjectAction("Get in", vehicle, actions.mount));
      });
      add("R", "Trunk", () => (this.#openTrunkId = this.#openTrunkId === vehicle.id ? undefined : vehicle.id));
    }

    const fixture = findNearest(client, "door", "prop");
    if (fixture?.destination) {
      add("E", `Enter: ${getName(fixture)}`, () => runAction(createObjectAction("Enter", fixture, actions.enter)));
    } else if (fixture?.kind === "door") {
      const verb = fixture.isOpen ? "Close" : "Open";
      add("E", `${verb}: ${getName(fixture)}`, () => runAction(createObjectAction(verb, fixture, actions.toggleDoor)));
    } else if (fixture) {
      interactions.push({ key: "/", label: `Command for: ${getName(fixture)}` });
    }
    const lockable = findNearestWhere(client, ({ lockName }) => lockName !== "");
    if (lockable) {
      add("L", lockable.isLocked ? "Unlock" : "Lock", () => toggleLock(client, actionSender, lockable));
    }

    const partner = findNearest(client, "player_character");
    const item = this.#findFirstItem();
    if (partner && item) {
      add("T", `Offer ${getName(item)} to ${getName(partner)} for ${formatCash(item.price)}`, () =>
        offerItem(client, actionSender, item),
      );
    }
    const offer = this.#offers.findFirstOffer();
    if (offer) {
      add("Y", `Accept from ${this.#offers.describeOffer(offer)}`, () => this.#offers.acceptOffer(offer));
    }
    return interactions;
  }
}
