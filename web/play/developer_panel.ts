// The panel "status" of local development. It shows the node that owns the character, kills it on
// request, and reports what that cost. It also has the fields and events that players don't see.
import type { Client, GameEvent, PrivateState, Rectangle } from "@nimbara/client";
import type { Game, Tone, View } from "@nimbara/client/game";
import { formatCash, formatValue } from "./appearance.js";
import { type Availability, OutageError } from "./availability.js";
import { requestLauncher } from "./launcher.js";
import { getTextColor } from "./stock/text_color.js";

export interface Partition {
  node: string;
  area: Rectangle;
}

const OWNER_POLL_INTERVAL_MS = 1000;
const OBSERVATION_DURATION_MS = 1000;
const MAX_EVENT_COUNT = 10;

function compareInventories(before: PrivateState, after: PrivateState): [Tone, string] {
  const quantities = new Map(after.inventory.map(({ id, quantity }) => [id, quantity]));
  const isIntact =
    before.balance === after.balance &&
    before.inventory.length === after.inventory.length &&
    before.inventory.every(({ id, quantity }) => quantities.get(id) === quantity);
  const describe = ({ balance, inventory }: PrivateState) => {
    const count = inventory.reduce((sum, { quantity }) => sum + quantity, 0);
    return `${count} ${count === 1 ? "item" : "items"} and ${formatCash(balance)}`;
  };
  return isIntact ? ["good", `Nothing lost: ${describe(after)}`] : ["", `Changed meanwhile, from ${describe(before)} to ${describe(after)}`];
}

export class DeveloperPanel {
  partitions: Partition[] = [];
  readonly #game: Game;
  readonly #client: Client;
  readonly #availability: Availability;
  #owner = "…";
  #findings: [Tone, string][] = [];
  #events: GameEvent[] = [];
  #isKilling = false;

  constructor(game: Game, client: Client, availability: Availability) {
    this.#game = game;
    this.#client = client;
    this.#availability = availability;
    game.addPanel({ id: "status", area: "left", order: 10, title: () => `${client.world.name || "Nimbara"}: development`, render: () => this.#renderPanel() });
    game.addKey("K", () => document.getElementById("kill")?.click());
    game.onEvent("*", (_, event) => (this.#events = [...this.#events.slice(1 - MAX_EVENT_COUNT), event]));
    game.on("world", () => game.showToast("The world was updated"));
    game.on("connection", ({ type }) => type === "switched" && game.showToast("Switched to another gateway"));
    game.addChatLine("Buy something, then press K and see that you still have it.", "muted");
    void this.#pollOwner();
  }

  #renderPanel(): View {
    const { createElement: h, fields } = this.#game;
    const { activeGateway, standbyGateway, objects } = this.#client;
    let playerCount = 0;
    for (const { kind } of objects.values()) playerCount += Number(kind === "player_character");
    const rawValues = [...Object.entries(fields), ...this.#events.map(({ name, payload }) => [`event ${name}`, payload] as const)];
    return [
      h("dl", null,
        h("dt", null, "Your node"), h("dd", { id: "owner", style: { color: getTextColor(this.#owner) } }, this.#owner),
        h("dt", null, "Gateway"), h("dd", { id: "gateway" }, activeGateway ? `:${new URL(activeGateway).port}${standbyGateway ? " + standby" : ""}` : "reconnecting"),
        h("dt", null, "In view"), h("dd", null, h("a", { href: "/", target: "_blank", title: "Open the live map" }, `${playerCount} of ${objects.size} are players`))),
      h("button", { id: "kill", class: "danger", disabled: this.#isKilling, onClick: () => this.#startKill() },
        h("kbd", null, "K"), "Kill the node under my feet"),
      h("ul", { id: "failover", role: "status" }, this.#findings.map(([tone, text]) => h("li", { class: tone }, text))),
      h("details", null,
        h("summary", { class: "muted" }, "Fields and events"),
        h("dl", { id: "raw-values" }, rawValues.map(([name, value]) => [h("dt", null, name), h("dd", null, formatValue(value))]))),
    ];
  }

  #startKill(): void {
    if (this.#isKilling) return;
    const findings: [Tone, string][] = (this.#findings = []);
    this.#isKilling = true;
    this.#killOwner()
      .catch((error: Error) => {
        findings.push(["failure", error.message]);
        if (error instanceof OutageError) void this.#availability.waitForResponse().then(() => findings.pop());
      })
      .finally(() => (this.#isKilling = false));
  }

  async #pollOwner(): Promise<void> {
    while (this.#client.isLoggedIn) {
      if (!document.hidden) await this.#fetchOwner().catch(() => (this.#owner = "unknown"));
      await new Promise((resolve) => setTimeout(resolve, OWNER_POLL_INTERVAL_MS));
    }
  }

  async #fetchOwner(): Promise<string> {
    const { owner, partitions } = await requestLauncher<{ owner: string; partitions: Partition[] }>("GET", "owner", { character: String(this.#client.self.id) });
    this.partitions = partitions;
    return (this.#owner = owner || "none");
  }

  // Sends one action after another until `isDone`. Returns the waits for their results, ascending.
  async #measureWaits(isDone: (count: number) => boolean): Promise<number[]> {
    const waits = [];
    while (!isDone(waits.length)) {
      const sendTime = performance.now();
      await this.#client.actions.consume(0n); // Always refused, but the owner must save the result.
      waits.push(performance.now() - sendTime);
    }
    return waits.sort((first, second) => first - second);
  }

  async #killOwner(): Promise<void> {
    const client = this.#client;
    const before = client.privateState;
    this.#availability.requireResponsiveCity();
    const [, usualWait = 0, longestWait] = await this.#measureWaits((count) => count === 3);
    this.#availability.requireResponsiveCity(longestWait);
    let endTime = Infinity;
    const kill = requestLauncher<{ node: string }>("POST", "kill", { character: String(client.self.id) })
      .then(({ node }) => this.#findings.push(["failure", `Killed ${node} with SIGKILL`]))
      .finally(() => (endTime = performance.now() + OBSERVATION_DURATION_MS));
    const [waits] = await Promise.all([this.#measureWaits(() => performance.now() > endTime), kill]);
    this.#findings.push(
      ["good", `${await this.#fetchOwner()} took over`],
      ["good", `Longest wait ${Math.max(...waits).toFixed(0)} ms, usually ${usualWait.toFixed(0)} ms`],
      compareInventories(before, client.privateState),
    );
  }
}
