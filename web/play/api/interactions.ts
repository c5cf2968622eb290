// Shows what the registered interactions offer, and runs them at a key press or a tap.
import type { Client } from "@nimbara/client";
import type { Interaction, Offer } from "@nimbara/client/game";
import { h, render } from "preact";
import { getElement, IS_TOUCH_SCREEN } from "../dom.js";
import { runGuarded } from "../file_errors.js";
import { addShortcutListener } from "../keyboard.js";
import { Registry } from "./registry.js";

interface CurrentOffer extends Offer {
  id: string;
  key?: string;
}

export function checkInteraction(interaction: Interaction): Interaction {
  const { id, key, findOffer } = interaction;
  if (typeof findOffer !== "function") throw new TypeError(`the interaction "${id}" has no function findOffer`);
  return { ...interaction, key: key?.length === 1 ? key.toUpperCase() : key };
}

// What no key runs is a button.
function renderHint({ id, key, label, run }: CurrentOffer) {
  if (run && (IS_TOUCH_SCREEN || !key)) return h("li", { key: id, class: "tappable" }, h("button", { key: label, onClick: run }, label));
  return !IS_TOUCH_SCREEN && h("li", { key: id }, key && h("kbd", null, key), label);
}

export class Interactions {
  readonly registry = new Registry<Interaction>("interaction");
  readonly #client: Client;
  #offers: CurrentOffer[] = []; // As displayed, so that a key does what its hint says.

  constructor(client: Client) {
    this.#client = client;
    addShortcutListener((name, event) => {
      const offer = this.#offers.find(({ key, run }) => key === name && run);
      if (!offer) return;
      event.preventDefault(); // The offer may focus an input, which would get the key.
      offer.run?.();
    });
  }

  renderHints(): void {
    const offers: CurrentOffer[] = [];
    for (const entry of this.registry.listEntries()) {
      const { id, key, allowsIncapacitated, findOffer } = entry.value;
      if (this.#client.self.health === 0 && !allowsIncapacitated) continue;
      this.registry.runOrRemove(entry, () => {
        const offer = findOffer();
        if (!offer) return;
        const { label, run } = offer;
        for (const earlier of run ? offers : []) if (earlier.key === key && earlier.run) earlier.key = undefined;
        offers.push({ id, key, label: String(label), run: run && (() => runGuarded(entry.scope.path, run)) });
      });
    }
    this.#offers = offers;
    render(offers.filter(({ label }) => label).map(renderHint), getElement("hints"));
  }
}
