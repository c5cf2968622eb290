// The stock interface. It uses only the API that a world's scripts have, and ESLint checks its imports.
import type { Game } from "@nimbara/client/game";
import { addChat } from "./chat.js";
import { addHolder } from "./holder.js";
import { addHud } from "./hud.js";
import { addInteractions } from "./interactions.js";
import { addInventory } from "./inventory.js";
import { addOffers } from "./offers.js";
import { startPointerAnchor } from "./pointer_anchor.js";

export function addStockInterface(game: Game): void {
  for (const addPart of [addHud, addChat, addHolder, addInteractions, addInventory, addOffers]) addPart(game);
  startPointerAnchor();
}
