// Players who act at random around a few venues, without waiting for results. A privileged client
// furnishes the venues and teleports players between them, which makes partitions split and merge.
import { Client } from "./client.js";
import { QUANTA_PER_METER } from "./schema.js";
import { getTime, sleep, waitUntil } from "./support.js";

const VENUE_POSITIONS_M = [
  [800, 1100],
  [1500, 700],
  [400, 400],
];
const STEP_INTERVAL_MS = 100;

// Resolves to the result. On a slow machine the random teleports fill the operator's action window,
// so this first waits until `client` can send.
export function completeAction(client, action) {
  const description = `${client.history.account} can send an action`;
  return waitUntil(description, () => client.sendAction(action));
}

export class Workload {
  clients = [];
  players = [];
  #venues = [];
  operator;
  #timer;

  constructor(administrator, random) {
    Object.assign(this, { administrator, random });
  }

  async start(playerCount) {
    this.operator = await this.#createPlayer("operator", "--privileged");
    for (let index = 0; index < playerCount; index++) {
      this.players.push(await this.#createPlayer(`player-${index}`));
    }
    await waitUntil("every client is logged in", () => this.clients.every((one) => one.isRunning));
    for (const [x, y] of this.listVenuePositions()) {
      this.#venues.push(await this.createVenue(x * QUANTA_PER_METER, y * QUANTA_PER_METER));
    }
    for (const player of this.players) player.character = player.client.character;
    await Promise.all(this.players.map((player) => this.#teleportPlayer(player)));
    for (let round = 0; round < 3; round++) {
      await Promise.all(this.players.map(({ character }) => this.createItem(100, character)));
    }
    this.#timer = setInterval(() => this.#step(), STEP_INTERVAL_MS);
  }

  // Stops the input, logs every player in, and waits for the results or for `timeoutMs`.
  async drain(timeoutMs) {
    clearInterval(this.#timer);
    const isDrained = ({ history, isRunning, pendingActionCount }) =>
      history.end || (isRunning && pendingActionCount === 0);
    for (const deadline = getTime() + timeoutMs; getTime() < deadline; await sleep(100)) {
      for (const player of this.players) if (player.client.history.end) this.#logIn(player);
      if (this.clients.every(isDrained)) break;
    }
    await sleep(1000);
  }

  // Waits for the result of each action that was sent before `time`.
  waitForResults(time) {
    return waitUntil("the backlog of actions has results", () =>
      this.clients.every((client) => client.history.end || !client.hasPendingActionBefore(time)),
    );
  }

  // The names of the actions and scripts that have succeeded.
  listSuccessfulActions() {
    return new Set(this.clients.flatMap((client) => [...client.successfulActions]));
  }

  listVenuePositions() {
    return VENUE_POSITIONS_M;
  }

  // The units of `item` for an action, or undefined for the default.
  drawQuantity() {}

  drawOfflineDuration() {
    return 0;
  }

  drawDestination(player) {
    return this.drawPose(player.venue).position;
  }

  stop() {
    clearInterval(this.#timer);
    for (const client of this.clients) client.abortSession();
  }

  // Makes one step of a venue's partition cost 5 slots. Resolves to the object that has the cost.
  async overloadVenue(durationMs) {
    const target = this.random.drawElement(this.#venues).door;
    await completeAction(this.operator.client, { target, set_script_cost: { cost_us: 250_000 } });
    await sleep(durationMs);
    await completeAction(this.operator.client, { target, set_script_cost: {} });
    return target;
  }

  async #createPlayer(account, ...tokenOptions) {
    const token = await this.administrator.createToken(account, ...tokenOptions);
    const player = { account, token, nextLoginTime: 0 };
    this.#logIn(player);
    return player;
  }

  #logIn(player) {
    const addresses = this.administrator.readAddresses("gateway");
    player.previousClient = player.client;
    player.client = new Client(
      player.account,
      player.token,
      this.random.drawPermutation(addresses),
      this.random.drawFraction() < 0.5,
    );
    this.clients.push(player.client);
  }

  async createObject(create_object, target) {
    const result = await completeAction(this.operator.client, { target, create_object });
    if (result.code) throw new Error(`create_object returned the result code ${result.code}`);
    return result.object;
  }

  createItem(price, holder) {
    return this.createObject({ kind: "KIND_ITEM", public_state: { price } }, holder);
  }

  async createVenue(x, y) {
    const venue = { x, y };
    const createRoot = (kind, fields) =>
      this.createObject({ kind, pose: this.drawPose(venue), ...fields });
    [venue.door, venue.container, venue.shop, venue.vehicle] = await Promise.all([
      createRoot("KIND_DOOR"),
      createRoot("KIND_CONTAINER"),
      createRoot("KIND_SHOP", { balance: 300 }),
      createRoot("KIND_PLAYER_VEHICLE", { public_state: { seat_count: 2 } }),
    ]);
    await Promise.all(
      Array.from({ length: 30 }, (_, index) =>
        this.createItem(50 * (index + 1), index % 2 ? venue.container : venue.shop),
      ),
    );
    return venue;
  }

  drawPose({ x, y }, maxOffsetM = 4) {
    const maxOffset = maxOffsetM * QUANTA_PER_METER;
    const drawOffset = () => this.random.drawInteger(-maxOffset, maxOffset);
    return { position: { x: x + drawOffset(), y: y + drawOffset() } };
  }

  // Half of the teleports go to the first venue, so the crowds are uneven.
  #teleportPlayer(player) {
    player.venue = this.random.drawElement([this.#venues[0], ...this.#venues]);
    const teleport = this.drawPose(player.venue);
    return this.operator.client.sendAction({ target: player.character, teleport });
  }

  #returnVehicle(venue) {
    this.operator.client.sendAction({ target: venue.vehicle, teleport: this.drawPose(venue) });
  }

  #step() {
    const { random } = this;
    for (const player of this.players) {
      // A replaced client acts until it is told, so the two logins compete for sequences.
      for (const client of [player.previousClient, player.client]) {
        if (client?.isRunning) this.#stepClient(player, client);
      }
      if (player.client.history.end && getTime() >= player.nextLoginTime) this.#logIn(player);
    }
    if (random.drawFraction() < 0.02) this.#returnVehicle(random.drawElement(this.#venues));
    if (random.drawFraction() < 0.5) this.#teleportPlayer(random.drawElement(this.players));
    if (random.drawFraction() < 0.2) this.#startRace(random.drawElement(this.#venues));
    if (random.drawFraction() < 0.15) this.#changeLogin(random.drawElement(this.players));
  }

  #stepClient(player, client) {
    const { random } = this;
    if (random.drawFraction() < 0.5) {
      const { x, y } = this.drawDestination(player);
      const getSpeed = (distance) => Math.max(-9000, Math.min(9000, Math.round(distance / 3)));
      client.sendMove(
        { x: getSpeed(x - (client.position.x ?? 0)), y: getSpeed(y - (client.position.y ?? 0)) },
        random.drawInteger(0, 65536),
      );
    }
    if (random.drawFraction() < 0.1) {
      client.inspectHolder(random.drawElement([player.venue.container, player.venue.shop]));
    }
    if (random.drawFraction() < 0.3) {
      for (const action of this.#drawActions(player, client)) client.sendAction(action);
    }
    const offer = client.tradeOffers.at(-1);
    if (
      offer &&
      offer.expiry_world_time_us !== player.answeredOfferExpiry &&
      random.drawFraction() < 0.5
    ) {
      player.answeredOfferExpiry = offer.expiry_world_time_us;
      const { offerer: target, offer_sequence } = offer;
      client.sendAction({ target, accept_trade: { offer_sequence } });
    }
    if (random.drawFraction() < 0.03) client.repeatPendingActions();
    if (random.drawFraction() < 0.01) client.switchGateway();
  }

  #drawActions(player, client) {
    const { random } = this;
    const { venue } = player;
    const others = this.players.filter((other) => other !== player);
    const remoteTarget = random.drawElement(others).character;
    const neighbour = random.drawElement(others.filter((other) => other.venue === venue));
    const target = neighbour?.character ?? remoteTarget;
    const choices = this.listChoices(player, client, { target, remoteTarget });
    return random.drawElement(choices.filter(Boolean));
  }

  // Each choice is a list of actions, or undefined if it is not possible now.
  listChoices({ venue }, client, { target, remoteTarget }) {
    const { random } = this;
    const [held, inspected] = [client.inventory, client.inspectedItems].map((items) => {
      const item = random.drawElement([...items.values()]);
      return item && { item: item.id, quantity: this.drawQuantity(item) };
    });
    const terms = {
      offered_item: held?.item,
      offered_quantity: held?.quantity,
      requested_cash: 100,
    };
    return [
      [{ target: remoteTarget, remote_pay: { amount: random.drawInteger(1, 4000) } }],
      [{ target: venue.door, toggle_door: {} }],
      [{ target: venue.vehicle, mount: {} }],
      [{ target, grapple: {} }],
      [{ dismount: {} }, { release: {} }],
      inspected && [{ target: venue.shop, buy: inspected }],
      held && [{ target, offer_trade: terms }],
      held && [{ target: venue.shop, sell: held }],
      held && [{ target: venue.container, store: held }],
      held && [{ target: remoteTarget, remote_give: held }],
      // A double spend.
      held && [
        { target, give: held },
        { target: remoteTarget, remote_give: held },
      ],
    ];
  }

  // Every player of `venue` takes the same item.
  #startRace(venue) {
    const clients = this.players
      .filter((player) => player.venue === venue && player.client.isRunning)
      .map((player) => player.client);
    const item = this.random.drawElement(
      clients.flatMap((client) => [...client.inspectedItems.values()]),
    );
    if (!item) return;
    const take = { item: item.id, quantity: this.drawQuantity(item) };
    for (const client of clients) client.sendAction({ target: venue.container, take });
  }

  // Ends a session that has an action in flight: by logout, by disconnection or by a second login.
  #changeLogin(player) {
    const { client } = player;
    if (!client.isRunning || player.previousClient?.isRunning) return;
    for (const action of this.#drawActions(player, client)) client.sendAction(action);
    player.nextLoginTime = getTime() + this.drawOfflineDuration();
    const logInAgain = () => {
      client.history.isReplacementRequested = true;
      this.#logIn(player);
    };
    this.random.drawElement([() => client.logOut(), () => client.abortSession(), logInAgain])();
  }
}
