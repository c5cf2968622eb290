// What the player can do where it stands, and the keys for that.
import { type Client, getDistance, type Item, type Kind, type WorldObject } from "@nimbara/client";
import { formatCash, getName } from "./appearance.js";
import type { Availability } from "./availability.js";
import { findOwnVehicle, isShortcut } from "./controls.js";
import { createElement, updateChildren } from "./dom.js";
import type { Offers } from "./offers.js";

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

/** Offers one unit at its price to the nearest player. */
export function offerItem(client: Client, availability: Availability, item: Item): void {
  const partner = findNearest(client, "player_character");
  if (!partner) return;
  availability.runAction(
    () => client.actions.offerTrade(partner, { item }, { cash: item.price }),
    `Offered ${getName(item)} to ${getName(partner)}`,
  );
}

export function toggleLock({ actions }: Client, availability: Availability, object: WorldObject): void {
  const [send, verb] = object.isLocked ? [actions.unlock, "Unlocked"] : [actions.lock, "Locked"];
  availability.runAction(() => send(object), `${verb}: ${getName(object)}`);
}

export class Interactions {
  readonly #client: Client;
  readonly #availability: Availability;
  readonly #offers: Offers;
  #interactions: Interaction[] = [];
  #openTrunkId?: bigint;

  constructor(client: Client, availability: Availability, offers: Offers) {
    this.#client = client;
    this.#availability = availability;
    this.#offers = offers;
    addEventListener("keydown", (event) => {
      if (!isShortcut(event) || event.repeat) return;
      this.#interactions.find(({ key }) => key === event.key.toUpperCase())?.run?.();
    });
  }

  /** The shop, container or trunk whose contents the player sees. */
  findHolder(): WorldObject | undefined {
    const vehicle = findNearestWhere(this.#client, ({ id }) => id === this.#openTrunkId && !this.#client.self.parent);
    this.#openTrunkId = vehicle?.id;
    return vehicle ?? findNearest(this.#client, "shop", "container");
  }

  updateHints(): void {
    const interactions = (this.#interactions = this.#listInteractions());
    updateChildren("hints", JSON.stringify(interactions), () =>
      interactions.map(({ key, label }) =>
        createElement("li", "", createElement("kbd", "", key), label),
      ),
    );
  }

  #listInteractions(): Interaction[] {
    const client = this.#client;
    const availability = this.#availability;
    const { actions, self } = client;
    if (self.health === 0)
      return [{ key: "R", label: "Respawn", run: () => availability.runAction(() => actions.respawn()) }];
    const ownVehicle = findOwnVehicle(client);
    const interactions: Interaction[] = [{ key: "WASD", label: ownVehicle ? "Drive" : "Walk" }];
    const add = (key: string, label: string, run: () => void) =>
      interactions.push({ key, label, run });

    const vehicle = findNearest(client, "player_vehicle");
    if (ownVehicle) {
      add("F", "Get out", () => availability.runAction(() => actions.dismount()));
    } else if (self.parent) {
      add("F", "Break free", () => availability.runAction(() => actions.release()));
    } else if (vehicle) {
      add("F", `Get in: ${getName(vehicle)}`, () => {
        client.move({ x: 0, y: 0 }, vehicle.heading); // The vehicle takes its driver's heading.
        availability.runAction(() => actions.mount(vehicle));
      });
      add("R", "Trunk", () => (this.#openTrunkId = this.#openTrunkId === vehicle.id ? undefined : vehicle.id));
    }

    const fixture = findNearest(client, "door", "prop");
    if (fixture?.destination) {
      add("E", `Enter: ${getName(fixture)}`, () => availability.runAction(() => actions.enter(fixture)));
    } else if (fixture?.kind === "door") {
      add("E", `${fixture.isOpen ? "Close" : "Open"}: ${getName(fixture)}`, () =>
        availability.runAction(() => actions.toggleDoor(fixture)),
      );
    } else if (fixture) {
      interactions.push({ key: "/", label: `Command for: ${getName(fixture)}` });
    }
    const lockable = findNearestWhere(client, ({ lockName }) => lockName !== "");
    if (lockable) {
      add("L", lockable.isLocked ? "Unlock" : "Lock", () => toggleLock(client, availability, lockable));
    }

    const partner = findNearest(client, "player_character");
    const [item] = client.privateState.inventory;
    if (partner && item) {
      add("T", `Offer ${getName(item)} to ${getName(partner)} for ${formatCash(item.price)}`, () =>
        offerItem(client, availability, item),
      );
    }
    const offer = this.#offers.findFirstOffer();
    if (offer) {
      add("Y", `Accept from ${this.#offers.describeOffer(offer)}`, () => this.#offers.acceptOffer(offer));
    }
    return interactions;
  }
}
