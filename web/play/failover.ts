// Shows the node that owns the character, kills it on request, and reports what that cost.
import type { Client, PrivateState, Rectangle } from "@nimbara/client";
import { formatCash, getTextColor } from "./appearance.js";
import { type Availability, OutageError } from "./availability.js";
import { createElement, getElement, setText, type Tone } from "./dom.js";
import { addShortcutListener } from "./keyboard.js";
import { requestLauncher } from "./launcher.js";

export interface Partition {
  node: string;
  area: Rectangle;
}

const OWNER_POLL_INTERVAL_MS = 1000;
const OBSERVATION_DURATION_MS = 1000;

function addFinding(tone: Tone, text: string): HTMLElement {
  return getElement("failover").appendChild(createElement("li", tone, text));
}

function compareInventories(before: PrivateState, after: PrivateState): void {
  const quantities = new Map(after.inventory.map(({ id, quantity }) => [id, quantity]));
  const isIntact =
    before.balance === after.balance &&
    before.inventory.length === after.inventory.length &&
    before.inventory.every(({ id, quantity }) => quantities.get(id) === quantity);
  const describe = ({ balance, inventory }: PrivateState) => {
    const count = inventory.reduce((sum, { quantity }) => sum + quantity, 0);
    return `${count} ${count === 1 ? "item" : "items"} and ${formatCash(balance)}`;
  };
  if (isIntact) addFinding("good", `Nothing lost: ${describe(after)}`);
  else addFinding("", `Changed meanwhile, from ${describe(before)} to ${describe(after)}`);
}

export class Failover {
  partitions: Partition[] = [];
  readonly #client: Client;
  readonly #availability: Availability;

  constructor(client: Client, availability: Availability) {
    this.#client = client;
    this.#availability = availability;
    const button = getElement<HTMLButtonElement>("kill");
    button.addEventListener("click", () => {
      button.disabled = true;
      getElement("failover").replaceChildren();
      this.#killOwner()
        .catch((error: Error) => {
          const finding = addFinding("failure", error.message);
          if (error instanceof OutageError) void availability.waitForResponse().then(() => finding.remove());
        })
        .finally(() => (button.disabled = false));
    });
    addShortcutListener((name) => name === "K" && button.click());
    void this.#pollOwner();
  }

  async #pollOwner(): Promise<void> {
    while (this.#client.isLoggedIn) {
      if (!document.hidden) await this.#fetchOwner().catch(() => setText("owner", "unknown"));
      await new Promise((resolve) => setTimeout(resolve, OWNER_POLL_INTERVAL_MS));
    }
  }

  async #fetchOwner(): Promise<string> {
    const { owner, partitions } = await requestLauncher<{ owner: string; partitions: Partition[] }>(
      "GET",
      "owner",
      { character: String(this.#client.self.id) },
    );
    this.partitions = partitions;
    setText("owner", owner || "none");
    getElement("owner").style.color = getTextColor(owner);
    return owner;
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
    const kill = requestLauncher<{ node: string }>("POST", "kill", {
      character: String(client.self.id),
    })
      .then(({ node }) => addFinding("failure", `Killed ${node} with SIGKILL`))
      .finally(() => (endTime = performance.now() + OBSERVATION_DURATION_MS));
    const [waits] = await Promise.all([
      this.#measureWaits(() => performance.now() > endTime),
      kill,
    ]);
    const stall = Math.max(...waits);
    addFinding("good", `${await this.#fetchOwner()} took over`);
    addFinding("good", `Longest wait ${stall.toFixed(0)} ms, usually ${usualWait.toFixed(0)} ms`);
    compareInventories(before, client.privateState);
  }
}
