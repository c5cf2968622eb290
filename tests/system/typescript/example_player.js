// A player of examples/city.
import assert from "node:assert/strict";
import { fileURLToPath } from "node:url";
import { Client } from "@nimbara/client";
import { waitUntil } from "./local_city.js";

export const EXAMPLE = fileURLToPath(new URL("../../../examples/city", import.meta.url));

// Its token is privileged only so that it can teleport.
export class Player {
  events = [];

  constructor(city, account) {
    Object.assign(this, { city, account });
  }

  async logIn() {
    const token = await this.city.createToken(this.account, "--privileged");
    this.client = new Client({ gateways: this.city.gateways, token });
    this.client.on("event", (event) => this.events.push(event));
    await this.client.ready;
    await waitUntil("the phone has a number", () => this.state.fields.phone_number);
  }

  get state() {
    return this.client.privateState;
  }

  countUnits(typeName) {
    const stacks = this.state.inventory.filter((item) => item.typeName === typeName);
    return stacks.reduce((sum, { quantity }) => sum + quantity, 0);
  }

  async teleport(location) {
    assert.equal((await this.client.actions.teleport(location)).code, "ok");
  }

  findObject(prefix) {
    const findInView = () => [...this.client.objects.values()].find(({ name }) => name.startsWith(prefix));
    return waitUntil(`${prefix} is in view`, findInView);
  }

  async callAction(name, values, target) {
    const { code, detail } = await this.client.actions.call(name, values, target);
    assert.equal(code, "ok", `${name}: ${code}: ${detail}`);
    return detail;
  }

  async getRefusal(name, values, target) {
    const { code, detail } = await this.client.actions.call(name, values, target);
    return code === "refused" ? detail : code;
  }

  waitForText(pattern) {
    const findEvent = () => this.events.find(({ payload }) => pattern.test(payload.text));
    return waitUntil(`${this.account} receives ${pattern}`, findEvent);
  }

  async takeJob(location, boardName) {
    await this.teleport(location);
    const board = await this.findObject(boardName);
    await this.callAction("job", {}, board);
    return board;
  }

  async buyItem(shopName, typeName, quantity) {
    const shop = await this.findObject(shopName);
    await this.teleport({ x: shop.x, y: shop.y - 2 });
    this.client.inspect(shop);
    const item = await waitUntil("the shop shows the item", () =>
      this.client.inspection?.contents.find((item) => item.typeName === typeName),
    );
    assert.equal((await this.client.actions.buy(shop, item, quantity)).code, "ok");
  }
}
