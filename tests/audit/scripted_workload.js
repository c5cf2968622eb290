// Adds the scripted world to the workload: stacks, chat, script actions, reloads and offline
// players. With several shards, the venues are at a corner, at a border and inside districts.
import { QUANTA_PER_METER, makeTableValue } from "./schema.js";
import { getTime, sleep, waitUntil } from "./support.js";
import { Workload, completeAction } from "./workload.js";

// From the corner of shard 0's district.
const VENUE_OFFSETS_M = [
  [0, 0],
  [0, -400],
  [60, 30],
  [900, 900],
];
const NPCS_PER_VENUE = 10;
const CHANNELS = ["radio", "market"];
const MAX_TIMER_DELAY_MS = 1500;
const MAX_OFFLINE_DURATION_MS = 5000;
const EXCURSION_DURATION_MS = 5000;

export class ScriptedWorkload extends Workload {
  reloads = [];
  #lastToken = 0;

  async start(playerCount) {
    await this.reloadScripts();
    await super.start(playerCount);
    // This player gets messages while it is offline, until the drain.
    const absentPlayer = this.players.at(-1);
    absentPlayer.nextLoginTime = Infinity;
    absentPlayer.client.logOut();
  }

  async drain(timeoutMs) {
    await super.drain(timeoutMs);
    await sleep(MAX_TIMER_DELAY_MS);
  }

  async reloadScripts() {
    const reload = { version: this.reloads.length + 1, startTime: getTime() };
    this.reloads.push(reload);
    await this.administrator.applyWorld(reload.version);
    reload.endTime = getTime();
  }

  // Returns the history of each player by character, once it has an entry that follows the drain.
  async readHistories() {
    const target = this.players[0].character;
    const { sequence } = await completeAction(this.operator.client, {
      target,
      remote_pay: { amount: 1 },
    });
    await waitUntil(`the history has the payment with sequence ${sequence}`, async () => {
      const { entries } = await this.administrator.readHistory(this.operator.account);
      return entries.some(({ action }) => action === "remote_pay");
    });
    await sleep(1000); // The service reads each shard separately.
    const histories = {};
    for (const { account, character } of this.players) {
      histories[character] = await this.administrator.readHistory(account);
    }
    return histories;
  }

  listVenuePositions() {
    const { districts } = this.operator.client.definition;
    const getCorner = (bound) => (bound < 2 ** 31 - 1 ? bound / QUANTA_PER_METER : 0);
    const [cornerX, cornerY] = [districts?.[0].area.max_x, districts?.[0].area.max_y].map(
      getCorner,
    );
    return VENUE_OFFSETS_M.map(([x, y]) => [cornerX + x, cornerY + y]);
  }

  async createVenue(x, y) {
    const venue = await super.createVenue(x, y);
    const createNpc = (wander_seed) => {
      const wander_radius = 60 * QUANTA_PER_METER;
      const route = { speed_mm_per_s: 20_000, wander_center: { x, y }, wander_radius, wander_seed };
      return this.createObject({ kind: "KIND_NPC_VEHICLE", pose: this.drawPose(venue), route });
    };
    await Promise.all(Array.from({ length: NPCS_PER_VENUE }, (_, index) => createNpc(index + 1)));
    return venue;
  }

  createItem(price, holder) {
    if (this.random.drawFraction() < 0.4) return super.createItem(price, holder);
    return this.createObject({ type_name: "coin", quantity: 40 }, holder);
  }

  drawQuantity(item) {
    return item.quantity > 1 ? this.random.drawInteger(1, Number(item.quantity) + 2) : undefined;
  }

  drawOfflineDuration() {
    return this.random.drawFraction() < 0.25
      ? this.random.drawInteger(0, MAX_OFFLINE_DURATION_MS)
      : 0;
  }

  // An excursion leads far enough from the venue to change the district.
  drawDestination(player) {
    if (this.random.drawFraction() < 0.005) {
      const { position } = this.drawPose(player.venue, 30);
      player.excursion = { position, endTime: getTime() + EXCURSION_DURATION_MS };
    }
    if (getTime() < player.excursion?.endTime) return player.excursion.position;
    return super.drawDestination(player);
  }

  listChoices(player, client, parties) {
    const { random } = this;
    const { target, remoteTarget } = parties;
    const stacks = random.drawPermutation(
      [...client.inventory.values()].filter(({ quantity }) => quantity > 1),
    );
    const token = `${++this.#lastToken}`;
    const callScript = (name, fields, scriptTarget) => {
      const value = makeTableValue({ token: { text: token }, ...fields });
      return [{ target: scriptTarget, script: { name, arguments: value } }];
    };
    const amount = { integer: random.drawInteger(1, 1500) };
    const recipient = { object: remoteTarget };
    const absentRecipient = { object: this.players.at(-1).character };
    const channel = random.drawElement(CHANNELS);
    const [item, quantity] = [stacks[0]?.id, stacks[0] && this.drawQuantity(stacks[0])];
    return [
      ...super.listChoices(player, client, parties),
      item && [{ split_stack: { item, quantity } }],
      stacks[1] && [{ merge_stacks: { source: item, destination: stacks[1].id } }],
      item &&
        callScript(
          "barter",
          { item: { object: item }, quantity: { integer: quantity }, amount },
          target,
        ),
      [{ chat: { text: `local ${token}` } }],
      [{ chat: { text: `channel ${token}`, channel } }],
      [{ [random.drawFraction() < 0.8 ? "join_channel" : "leave_channel"]: { name: channel } }],
      callScript(random.drawElement(["deposit", "withdraw"]), { amount }),
      callScript(random.drawElement(["tip", "fail", "write_letter"]), { recipient, amount }),
      callScript("mail", {
        recipient: random.drawFraction() < 0.3 ? absentRecipient : recipient,
        amount,
        is_refused: { boolean: random.drawFraction() < 0.3 },
      }),
      callScript("start_timer", {
        delay_ms: { integer: random.drawInteger(0, MAX_TIMER_DELAY_MS) },
        clock: { text: random.drawElement(["game", "wall"]) },
      }),
    ];
  }
}
