// Renders the registered panels into the two columns and the window.
import type { Panel, View } from "@nimbara/client/game";
import { type ComponentChildren, h, render } from "preact";
import { createNode, getElement, IS_TOUCH_SCREEN } from "../dom.js";
import { runGuarded } from "../file_errors.js";
import { type Entry, Registry } from "./registry.js";

const DEFAULT_ORDER = 50;
const AREAS = ["left", "right", "window"] as const;

export function checkPanel(panel: Panel): Panel {
  if (typeof panel.render !== "function") throw new TypeError(`the panel "${panel.id}" has no function render`);
  if (!AREAS.includes(panel.area ?? "window")) throw new TypeError(`area is "${panel.area}"; expected one of: ${AREAS.join(", ")}`);
  if (document.getElementById(panel.id)?.matches("[data-panel]") === false) throw new Error(`another element has the id "${panel.id}"`);
  return panel;
}

export class Panels {
  readonly registry = new Registry<Panel>("panel");
  readonly #cards = new Map<Entry<Panel>, HTMLElement>();
  readonly #toggledIds = new Set<string>(); // Those whose title was tapped an odd number of times.
  #window?: Entry<Panel>;

  constructor() {
    addEventListener("keydown", ({ key }) => key === "Escape" && this.closeWindow());
  }

  openWindow(id: string): void {
    const entry = (this.#window = this.registry.getEntry(id));
    runGuarded(entry.scope.path, () => entry.value.onOpen?.());
  }

  closeWindow(): void {
    this.#window = undefined;
  }

  renderPanels(): void {
    const entries = this.registry.listEntries().sort((first, second) => (first.value.order ?? DEFAULT_ORDER) - (second.value.order ?? DEFAULT_ORDER));
    for (const [entry, card] of this.#cards) {
      if (entries.includes(entry)) continue;
      card.remove();
      this.#cards.delete(entry);
    }
    for (const area of AREAS) {
      const container = getElement(area);
      entries.filter(({ value }) => (value.area ?? "window") === area).forEach((entry, index) => {
        const card = this.#cards.get(entry) ?? this.#createCard(entry);
        if (container.children[index] !== card) container.insertBefore(card, container.children[index] ?? null);
        this.registry.runOrRemove(entry, () => this.#renderCard(entry, card, area === "window"));
      });
    }
  }

  #createCard(entry: Entry<Panel>): HTMLElement {
    const card = Object.assign(createNode("section", "card"), { id: entry.id, hidden: true });
    card.dataset.panel = "";
    this.#cards.set(entry, card);
    return card;
  }

  #renderContents(entry: Entry<Panel> | undefined): View {
    return entry?.value.render(() => this.#renderContents(this.registry.findEntry(entry.id, entry)));
  }

  #renderCard(entry: Entry<Panel>, card: HTMLElement, isWindow: boolean): void {
    const { id, title, isVisible } = entry.value;
    const isHidden = (isWindow && entry !== this.#window) || (isVisible !== undefined && !isVisible());
    if (isHidden && entry === this.#window) this.closeWindow();
    if (card.hidden !== isHidden) card.hidden = isHidden;
    if (isHidden) {
      this.#toggledIds.delete(id);
      return render(null, card);
    }
    const text = typeof title === "function" ? title() : title;
    // A panel that appears only in some situations starts expanded.
    const isCollapsible = IS_TOUCH_SCREEN && !isWindow && text !== undefined;
    const isCollapsed = isCollapsible && this.#toggledIds.has(id) === (isVisible !== undefined);
    const togglePanel = () => this.#toggledIds.delete(id) || this.#toggledIds.add(id);
    const heading = isWindow
      ? h("h2", null, text, h("button", { class: "close", "aria-label": "Close", onClick: () => this.closeWindow() }, "×"))
      : text !== undefined && h("h2", null, isCollapsible ? h("button", { "aria-expanded": !isCollapsed, onClick: togglePanel }, text) : text);
    card.classList.toggle("collapsed", isCollapsed);
    render([heading, !isCollapsed && (this.#renderContents(entry) as ComponentChildren)], card);
  }
}
