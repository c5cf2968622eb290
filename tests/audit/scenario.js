// A fixed sequence of inputs that produces the events and corruption targets that a run requires.
// Its two accounts and their objects are unknown to the random workload, so each result is known.
import { Client } from "./client.js";
import { QUANTA_PER_METER, ResultCode, makeTableValue } from "./schema.js";
import { sleep, waitUntil } from "./support.js";
import { completeAction } from "./workload.js";

export const SCENARIO_ACCOUNTS = ["scenario-actor", "scenario-partner"];
const VENUE_OFFSET_M = 8; // Beyond the venue's door, which could obstruct an action.
// Exceeds the time for which the checks of views and events excuse a teleport or a join.
const STATIONARY_FRAME_COUNT = 70;
const MOVING_FRAME_COUNT = 10;
const DOOR_DISTANCE_M = 300; // From the corner, along the border.
// Exceeds the time for which the checks accept a door's former state.
const DOOR_DELAY_MS = 1100;

async function runAction(client, action, expectedCode = ResultCode.RESULT_OK) {
  const result = await completeAction(client, action);
  const { code = ResultCode.RESULT_OK } = result;
  if (code !== expectedCode)
    throw new Error(`${JSON.stringify(action)} returned the result code ${code}, expected ${expectedCode}`);
  return result;
}

function waitForFrames({ history: { account, frames } }, frameCount) {
  const totalCount = frames.length + frameCount;
  return waitUntil(`${account} has ${totalCount} frames`, () => frames.length >= totalCount);
}

function waitForFrame({ history: { account, frames } }, description, predicate) {
  return waitUntil(`${account} has ${description}`, () =>
    frames.some(({ frame }) => predicate(frame)),
  );
}

function waitForEvent(client, name) {
  return waitForFrame(client, `the event ${name}`, ({ events }) =>
    events?.some((event) => event.name === name),
  );
}

export class Scenario {
  #workload;
  #poses;
  #actor;
  #partner;
  #lastToken = 0;

  constructor(workload) {
    this.#workload = workload;
    this.#poses = workload.listVenuePositions().map((position) => {
      const [x, y] = position.map((meters) => (meters + VENUE_OFFSET_M) * QUANTA_PER_METER);
      return { position: { x, y } };
    });
  }

  async runSteps({ isScripted, shardCount }) {
    if (isScripted && this.#workload.reloads.length === 1) await this.#workload.reloadScripts();
    [this.#actor, this.#partner] = await Promise.all(
      SCENARIO_ACCOUNTS.map((account) => this.#logIn(account)),
    );
    for (const { character } of [this.#actor, this.#partner])
      await this.#teleportObject(character, this.#poses[0]);
    if (isScripted) await runAction(this.#actor, { join_channel: { name: "market" } });
    if (isScripted) await runAction(this.#partner, { join_channel: { name: "radio" } });
    await waitForFrames(this.#actor, STATIONARY_FRAME_COUNT);
    await this.#exchangeItems();
    if (isScripted) await this.#exchangeStacks();
    if (isScripted) await this.#emitEvents();
    if (isScripted) await this.#leaveChannel();
    await this.#moveGroups();
    await this.#switchGateway();
    if (isScripted) await this.#payDistantPartner();
    await this.#replaceLogin();
    if (shardCount === 1) return;
    await this.#actThroughForeignDoor();
    await waitUntil("a client has followed a gateway's advice", () =>
      this.#workload.clients.some(({ history }) => history.advisedSwitchCount > 0),
    );
  }

  async #logIn(account) {
    const { administrator, clients } = this.#workload;
    const token = await administrator.createToken(account);
    const client = new Client(account, token, administrator.readAddresses("gateway"), false);
    clients.push(client);
    await waitUntil(`${account} is logged in`, () => client.isRunning);
    return client;
  }

  #teleportObject(target, teleport) {
    return runAction(this.#workload.operator.client, { target, teleport });
  }

  #createRoot(kind, fields) {
    return this.#workload.createObject({ kind, pose: this.#poses[0], ...fields });
  }

  async #exchangeItems() {
    const [actor, partner] = [this.#actor, this.#partner];
    const acquireItem = async (kind, actionName) => {
      const target = await this.#createRoot(kind);
      const fields = { kind: "KIND_ITEM", public_state: { price: 1 } };
      const item = await this.#workload.createObject(fields, target);
      actor.inspectHolder(target);
      await waitUntil(`item ${item} is inspected`, () => actor.inspectedItems.has(item));
      await runAction(actor, { target, [actionName]: { item } });
      return item;
    };
    await acquireItem("KIND_CONTAINER", "take");
    const item = await acquireItem("KIND_SHOP", "buy");
    const target = partner.character;
    await runAction(actor, { target, give: { item } });
    await runAction(partner, { target: actor.character, remote_give: { item } });
    await waitUntil(`item ${item} has returned`, () => actor.inventory.has(item));
    await runAction(actor, { target, remote_pay: { amount: 1 } });
    await runAction(actor, { target, offer_trade: { offered_item: item, requested_cash: 1 } });
    const { offer_sequence } = await waitUntil("the offer has arrived", () => partner.tradeOffers[0]);
    await runAction(partner, { target: actor.character, accept_trade: { offer_sequence } });
  }

  #makeScriptAction(name, fields, target) {
    const value = makeTableValue({
      token: { text: `scenario-${++this.#lastToken}` },
      amount: { integer: 1 },
      recipient: { object: this.#partner.character },
      ...fields,
    });
    return { target, script: { name, arguments: value } };
  }

  #runScript(name, fields, target) {
    return runAction(this.#actor, this.#makeScriptAction(name, fields, target));
  }

  async #exchangeStacks() {
    const actor = this.#actor;
    const coins = { type_name: "coin", quantity: 40 };
    const item = await this.#workload.createObject(coins, actor.character);
    await runAction(actor, { split_stack: { item, quantity: 7 } });
    const { id: source } = await waitUntil("the inventory has the new stack", () =>
      [...actor.inventory.values()].find(({ quantity }) => Number(quantity) === 7),
    );
    await runAction(actor, { merge_stacks: { source, destination: item } });
    const fields = { item: { object: item }, quantity: { integer: 1 } };
    await this.#runScript("barter", fields, this.#partner.character);
  }

  async #emitEvents() {
    const actor = this.#actor;
    await runAction(actor, { chat: { text: "local scenario" } });
    await runAction(actor, { chat: { text: "channel scenario", channel: "market" } });
    // The random workload can empty the shared account between the two actions.
    await waitUntil("a withdrawal has succeeded", async () => {
      await this.#runScript("deposit");
      return !(await actor.sendAction(this.#makeScriptAction("withdraw"))).code;
    });
    await actor.sendAction(this.#makeScriptAction("fail"));
    await this.#runScript("start_timer", { delay_ms: { integer: 1 }, clock: { text: "wall" } });
    await waitForEvent(actor, "timer_fired");
    await this.#runScript("mail", { is_refused: { boolean: true } });
    await waitForEvent(actor, "mail_returned");
  }

  async #leaveChannel() {
    await runAction(this.#partner, { chat: { text: "before the removal", channel: "radio" } });
    await runAction(this.#partner, { leave_channel: { name: "radio" } });
    // A later event of the channel shows that the first one is no longer waiting.
    await runAction(this.#partner, { join_channel: { name: "radio" } });
    await runAction(this.#partner, { chat: { text: "after the removal", channel: "radio" } });
  }

  // Leaves the actor at the last venue, in another district than the first if there are several.
  async #moveGroups() {
    const actor = this.#actor;
    await runAction(actor, { target: this.#partner.character, grapple: {} });
    await runAction(actor, { release: {} });
    const fields = { public_state: { seat_count: 1 } };
    const vehicle = await this.#createRoot("KIND_PLAYER_VEHICLE", fields);
    await runAction(actor, { target: vehicle, mount: {} });
    const startX = actor.position.x;
    actor.sendMove({ x: -1000, y: 0 }, 0);
    await waitUntil(`vehicle ${vehicle} has moved`, () => actor.position.x !== startX);
    for (const pose of this.#poses.slice(1)) {
      await waitForFrames(actor, MOVING_FRAME_COUNT);
      await this.#teleportObject(vehicle, pose);
    }
    await runAction(actor, { dismount: {} });
    actor.sendMove({ x: 0, y: 0 }, 0);
  }

  async #switchGateway() {
    const { frames } = this.#actor.history;
    const startIndex = frames.length;
    await waitUntil("the actor has a usable standby gateway", () => this.#actor.switchGateway());
    await waitUntil("the actor has a welcome from its standby gateway", () =>
      frames.slice(startIndex).some(({ frame }) => frame.welcome),
    );
  }

  // With several shards, the tip needs a loan and the mail is forwarded.
  async #payDistantPartner() {
    const { character, history } = this.#partner;
    await this.#teleportObject(character, this.#poses[1]);
    await this.#runScript("tip");
    await waitForEvent(this.#partner, "tip");
    this.#partner.logOut();
    await waitUntil(`${history.account} is logged out`, () => history.end);
    await this.#runScript("mail");
    this.#partner = await this.#logIn(history.account);
  }

  // The door protrudes from its district into the line between two players of shard 0.
  async #actThroughForeignDoor() {
    const [[cornerXM, cornerYM]] = this.#workload.listVenuePositions();
    const makePose = (xM, yM) => ({
      position: { x: (cornerXM + xM) * QUANTA_PER_METER, y: (cornerYM - DOOR_DISTANCE_M + yM) * QUANTA_PER_METER },
    });
    const door = await this.#createRoot("KIND_DOOR", { pose: makePose(0.125, 0) });
    const offerTrade = async (expectedCode) => {
      for (const [{ character }, yM] of [[this.#actor, -2], [this.#partner, 2]]) {
        await this.#teleportObject(character, makePose(-300, yM));
        await this.#teleportObject(character, makePose(-0.125, yM));
      }
      await sleep(DOOR_DELAY_MS);
      await runAction(this.#actor, { target: this.#partner.character, offer_trade: { offered_cash: 1 } }, expectedCode);
    };
    await offerTrade(ResultCode.RESULT_OBSTRUCTED);
    await runAction(this.#actor, { target: door, toggle_door: {} });
    await offerTrade(ResultCode.RESULT_OK);
  }

  async #replaceLogin() {
    const { history } = this.#partner;
    history.isReplacementRequested = true;
    this.#partner = await this.#logIn(history.account);
    await waitUntil(`the former login of ${history.account} has ended`, () => history.end);
  }
}
