// Without a fault, a player teleports 15 m toward a crate that is coupled to a near cart, and the cart moves 3 m. The
// crate, which is then 96 m away, leaves the view. --control teleports the player by 17 m.
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: `
[placements.cart]
type = "vehicle"
position_m = [530, 500]
unique_key = "cart"
[placements.crate]
type = "container"
position_m = [608, 500]
unique_key = "crate"`, script: `
nimbara.define_action("couple", function() nimbara.couple(nimbara.find_by_key("crate"), nimbara.find_by_key("cart")) end)
nimbara.define_action("arrange", function(player, positions)
  nimbara.teleport(player, {x = positions.player, y = 500})
  nimbara.teleport(nimbara.find_by_key("cart"), {x = positions.cart, y = 500})
end)` });
const client = await cluster.connectClient("ada");
await callAction(client, "couple");
await callAction(client, "arrange", { player: 520, cart: 530 });
const crate = await findObject(client, "container");
const removalDistances = [];
client.on("remove", ({ id }) => id === crate.id && removalDistances.push(Math.round(crate.x - client.location.x)));
for (let round = 0; round < 12 && removalDistances.length === 0; ++round) {
  await callAction(client, "arrange", { player: 500, cart: 530 }); // The crate is 108 m away, and stays in view.
  await sleep(700 + 50 * round);
  await callAction(client, "arrange", { player: IS_CONTROL ? 517 : 515, cart: 533 });
  await sleep(700);
}
expectEqual("the distances at which the crate has left the view", removalDistances, []);
