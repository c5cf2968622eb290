// Gives each chat command the right target among the objects in reach, and a line in /help.

const TARGET_TYPES = {
  job_board: ["job", "parcel"],
  atm: ["balance", "deposit", "withdraw"],
  hotel_desk: ["room"],
  car: ["park"],
  character: ["cuff", "uncuff", "offer"],
};

/** @param {import("@nimbara/client/game").Game} game */
export default function addCommands(game) {
  for (const [typeName, names] of Object.entries(TARGET_TYPES)) {
    for (const name of names) game.addCommand({ name, isTarget: (object) => object.typeName === typeName && object !== game.client.self });
  }
  game.addCommand({ name: "commands", help: "/commands: list the commands of Port Alder" });
  // Each prop of this city has an interaction of its own.
  game.changeInteraction("command", { findOffer: () => undefined });
}
