// A player pays only for what the client library has shown, and a flood of actions gets results.
import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { Client } from "@nimbara/client";
import { LocalCity, waitUntil } from "./local_city.js";

const WORLD = `
bounds_m = [0, 0, 100, 100]
new_character = { balance = 100 }
spawn_points = [{ position_m = [50, 50] }]
buildings = [{ area_m = [53, 40, 54, 60], height_m = 3 }]
types.bag = { kind = "item" }
types.gem = { kind = "item", price = 5, fields.carats = { type = "number", visibility = "public", default = 2.0 } }
placements.shop = { type = "shop", position_m = [50, 52], items = [{ type = "gem" }] }
placements.statue = { type = "prop", position_m = [56, 50] }
`;
const SCRIPT = `
nimbara.define_action("raise_price", function(_, _, shop) shop.items[1].price = 50 end)
nimbara.define_action("grind", function(_, _, shop) shop.items[1].fields.carats = 1.0 end)
nimbara.define_action("pack", function(player, gem)
  local bag = nimbara.mint_item(player, "bag")
  nimbara.transfer_item(gem, player, bag)
  return bag
end)
nimbara.define_action("unpack", function(player, bag) nimbara.transfer_item(bag.items[1], bag, player) end)
`;

test("consent and the action rate", async (context) => {
  const city = new LocalCity();
  const clients = [];
  try {
    fs.mkdirSync(path.join(city.directory, "scripts"));
    fs.writeFileSync(path.join(city.directory, "scripts/rules.lua"), SCRIPT);
    fs.writeFileSync(path.join(city.directory, "world.toml"), WORLD);
    await city.start({ initOptions: ["--simulation-node-count", "1"], upOptions: ["--no-console"] });
    for (const account of ["seller", "buyer"]) {
      clients.push(await Client.connect({ gateways: city.gateways, token: await city.createToken(account) }));
    }
    const [seller, buyer] = clients;
    const findObject = (kind) =>
      waitUntil(`a ${kind} is in view`, () => [...seller.objects.values()].find((object) => object.kind === kind));
    const shop = await findObject("shop");
    seller.inspect(shop);
    const getGem = () => seller.inspection?.contents[0];
    const { id: gem } = await waitUntil("the shop shows its gem", getGem);

    await context.test("a purchase is refused if the price or a field has changed", async () => {
      for (const name of ["raise_price", "grind"]) {
        const change = seller.actions.call(name, null, shop);
        const purchases = [getGem(), gem].map((item) => seller.actions.buy(shop, item));
        const codes = (await Promise.all([change, ...purchases])).map(({ code }) => code);
        assert.deepEqual(codes, ["ok", "terms_changed", "terms_changed"]);
        await waitUntil("the shop shows the new price", () => getGem().price === 50);
      }
      await waitUntil("the shop shows the new field", () => getGem().fields.carats === 1);
      assert.equal((await seller.actions.buy(shop, getGem())).code, "ok");
    });

    await context.test("an offer shows a bag's contents, and fails once it is emptied", async () => {
      const { detail: bag } = await seller.actions.call("pack", gem);
      await seller.actions.offerTrade(buyer.self, { item: bag }, { cash: 70 });
      const offer = await waitUntil("the offer arrives", () => buyer.privateState.tradeOffers[0]);
      const [content] = offer.offeredItem.contents;
      assert.deepEqual([offer.offeredItem.typeName, content.typeName, content.fields], ["bag", "gem", { carats: 1 }]);
      assert.equal((await seller.actions.call("unpack", bag)).code, "ok");
      assert.equal((await buyer.actions.acceptTrade(offer)).code, "terms_changed");
      assert.equal(buyer.privateState.balance, 100);
    });

    await context.test("a script's action does not reach through a wall", async () => {
      assert.equal((await seller.actions.call("grind", null, await findObject("prop"))).code, "obstructed");
    });

    await context.test("actions above the rate are refused", async () => {
      const sendActions = (length) => Promise.all(Array.from({ length }, () => buyer.actions.dismount()));
      const results = [...(await sendActions(1500)), ...(await sendActions(1000))];
      const countResults = (code, isSent) =>
        results.filter((result) => result.code === code && result.sequence > 0 === isSent).length;
      assert.equal(countResults("rate_limited", false), 1500 - 1024);
      assert.ok(countResults("not_coupled", true) >= 1023);
      assert.ok(countResults("rate_limited", true) > 0);
    });
  } finally {
    for (const client of clients) client.abortSession();
    await city.stop();
  }
});
