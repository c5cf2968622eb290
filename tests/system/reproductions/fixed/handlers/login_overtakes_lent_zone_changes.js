// A lent character crosses a zone and then logs in again. After the restore, on_logout and on_login precede the
// earlier zone handlers. --control resumes the borrower's node before the login.
// With --takeover the character's node fails during the loan.
// Variants: --takeover

import { pauseNodeDuringLoan } from "../../harness/district_faults.js";
import { Cluster, IS_CONTROL, callAction, expectEqual, hasOption, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ shardCount: 2, tables: '[types.character.fields]\ntrace = { type = "text" }\n[zones.gate]\narea_m = [55, 0, 58, 900]', script: `
local function make_tracer(text) return function(player) player.fields.trace = player.fields.trace .. text end end
nimbara.on_zone_enter("gate", make_tracer("enter "))
nimbara.on_zone_leave("gate", make_tracer("leave "))
nimbara.on_login(make_tracer("login "))
nimbara.on_logout(make_tracer("logout "))
nimbara.define_action("get_trace", function(player) return player.fields.trace end)
nimbara.define_action("credit", function(_, target) nimbara.mint_money(target, 1) end)` });
const [lender, borrower] = await cluster.connectClients("lender", "borrower");
await teleportPlayer(borrower, 1900, 50);
await pauseNodeDuringLoan(cluster, lender, borrower, 2000);
lender.move({ x: 8, y: 0 });
await waitUntil("the lender has crossed the zone", () => lender.self.x > 62);
lender.move({ x: 0, y: 0 });
if (IS_CONTROL) cluster.sendSignal("node-1", "SIGCONT");
await sleep(3000);
const client = await cluster.connectClient("lender");
if (hasOption("--takeover")) {
  await cluster.stopProcesses("node-0");
  cluster.startProcesses("node-0");
}
cluster.sendSignal("node-1", "SIGCONT");
expectEqual("the order of the handlers", await callAction(client, "get_trace"), "login enter leave logout login ");
