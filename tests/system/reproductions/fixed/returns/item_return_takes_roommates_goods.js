// A roommate puts cash into the victim's bag in a shared stash. A return of the bag by `item` takes that cash without a
// confirmation. With --renamed it takes the roommate's own bag, which a script has renamed in the stash. In --control only the victim uses the stash.
// Variants: --renamed
import { Cluster, IS_CONTROL, callAction, expectEqual, findObject, hasOption, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[types.bag]\nkind = "item"\n[placements.stash]\ntype = "container"\nposition_m = [52, 50]', script: `
nimbara.define_action("store_cash", function(player, amount, stash) nimbara.transfer_money(player, stash.items[1], amount) end)
nimbara.define_action("rename_bag", function(_, name, stash) stash.items[1].name = name end)` });
const victim = await cluster.connectClient("victim");
const roommate = IS_CONTROL ? victim : await cluster.connectClient("roommate");
const depositor = hasOption("--renamed") ? roommate : victim;
const stash = await findObject(depositor, "container");
const bag = await callAction(depositor, "mint", { type: "bag" });
await requireOk(depositor.actions.store(stash, bag));
await (hasOption("--renamed") ? callAction(roommate, "rename_bag", "Backpack", stash) : callAction(roommate, "store_cash", 30, stash));
await cluster.waitForHistory(roommate);
const { body } = await cluster.callApi("return", { account: "victim", item: `id:${bag}`, reason: "theft" });
expectEqual(`the result of the return (${body.detail})`, body.result, IS_CONTROL ? "OK" : "CONFIRMATION_REQUIRED");
