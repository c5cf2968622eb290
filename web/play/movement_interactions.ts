// The interactions "move" and "vehicle".
import type { Client } from "@nimbara/client";
import type { Game, Offer } from "@nimbara/client/game";
import { type Avatar, findOwnVehicle } from "./physics/avatar.js";
import { sendObjectAction } from "./stock/item_rows.js";

function findVehicleOffer(game: Game, client: Client, avatar: Avatar): Offer | undefined {
  const { actions, self } = client;
  if (findOwnVehicle(client)) {
    return { label: "Get out", run: () => game.sendAction({ label: "Get out", send: actions.dismount }).then(() => avatar.startSidestep()) };
  }
  if (self.parent) return { label: "Break free", run: () => game.sendAction({ label: "Break free", send: actions.release }) };
  const vehicle = game.findNearest(({ kind }) => kind === "player_vehicle");
  return vehicle && {
    label: `Get in: ${game.getName(vehicle)}`,
    run() {
      avatar.stopReporting(vehicle.heading); // The vehicle takes its driver's heading.
      return sendObjectAction(game, "Get in", vehicle, () => actions.mount(vehicle));
    },
  };
}

export function addMovementInteractions(game: Game, client: Client, avatar: Avatar): void {
  game.addInteraction({
    id: "move",
    key: "WASD",
    findOffer() {
      const vehicle = findOwnVehicle(client);
      if (!vehicle) return { label: "Walk" };
      return vehicle.riders.find((id) => client.objects.get(id)?.health !== 0) === client.self.id ? { label: "Drive" } : undefined;
    },
  });
  game.addInteraction({ id: "vehicle", key: "F", findOffer: () => findVehicleOffer(game, client, avatar) });
}
