// The panel "hud": the own character's name, cash, health and labelled fields.
import type { Game } from "@nimbara/client/game";

export function addHud(game: Game): void {
  const { client, createElement: h } = game;
  game.on("change", (object, previous) => {
    if (object !== client.self || object.health >= previous.health) return;
    game.showToast(`You lost ${previous.health - object.health} health${object.health === 0 ? ", and are down" : ""}`, "failure");
  });
  game.addPanel({
    id: "hud",
    area: "right",
    order: 10,
    render() {
      const { self, privateState, world } = client;
      const hasOtherCharacters = (world.definition.playerLimits?.maxCharacterCount ?? 1) > 1;
      return [
        h("div", { class: "row" },
          h("b", { class: "name" }, self.name || game.getName(self)),
          hasOtherCharacters && h("button", { title: "Choose another character", onClick: () => game.leaveCharacter() }, "Switch"),
          h("span", { id: "balance" }, game.formatCash(privateState.balance))),
        h("meter", { id: "health", "aria-label": "Health", max: self.maxHealth, value: self.health }),
        h("dl", { id: "fields" }, game.describeFields({ typeName: self.typeName, fields: game.fields }).map(([label, text]) => [h("dt", null, label), h("dd", null, text)])),
      ];
    },
  });
}
