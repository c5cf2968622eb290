// An edit raises the version of an indexed character type. Its migration wakes the offline characters, whose due timers then fire: each
// gets a wage without a login, a message or a handler. In --control the type has no index.
import { Cluster, IS_CONTROL, callAction, expectEqual, makeWorldFile, sleep } from "../../harness/index.js";

const makeTables = (version) => `[types.character]\nversion = ${version}\nfields.job = { type = "text" }\n${IS_CONTROL ? "" : 'indexes.by_job = { fields = ["job"] }'}`;
const script = `
nimbara.define_action("start_work", function(player) nimbara.set_timer(player, "pay_wage", 4, {interval = 4}) end)
nimbara.on_timer("pay_wage", function(player)
  nimbara.mint_money(player, 100)
  nimbara.emit_event("wage", nil, {channel = "*"})
end)`;
const cluster = await Cluster.start({ tables: makeTables(1), script });
const [ada, observer] = await cluster.connectClients("ada", "observer");
let wageCount = 0;
observer.onEvent("wage", () => ++wageCount);
await callAction(ada, "start_work");
await ada.logout();
await sleep(5000);
await cluster.applyFiles({ "world.toml": makeWorldFile(makeTables(2)), "scripts/main.lua": `${script}\nnimbara.define_migration("character", 2, function() end)` });
await sleep(3000);
expectEqual("the number of wages of the offline character", wageCount, 0);
