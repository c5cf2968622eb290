// After an erasure, `find_by_key` returns the erased character instead of the account's new one while the erased one is
// live, so a confirmed payment reaches a character that nobody can play. In --control no script has looked the key up
// before the erasure.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({
  hasConsole: true,
  script: `
nimbara.define_action("pay", function(player, account)
  nimbara.transfer_money(player, nimbara.find_by_key("account:" .. account), 100)
end)
nimbara.define_action("get_balance", function(_, character) return character.balance end)`,
});
const [formerAda, bob] = await cluster.connectClients("ada", "bob");
const erasedId = formerAda.self.id;
if (!IS_CONTROL) await callAction(bob, "pay", "ada");
await formerAda.logout();
await cluster.callApi("erase", { account: "ada" });
await waitUntil("the erasure is complete", async () => (await cluster.requireApi("log")).operations.some(({ command }) => command === "erased"));
await sleep(3000);

const ada = await cluster.connectClient("ada");
await callAction(bob, "get_balance", erasedId); // Any use wakes the erased character for 2 s.
await callAction(bob, "pay", "ada");
expectEqual("the balance of the account's character after a payment of 100", await callAction(bob, "get_balance", ada.self.id), 600);
