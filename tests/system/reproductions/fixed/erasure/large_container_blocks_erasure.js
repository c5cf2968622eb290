// A container holds 1,500 letters of 2 kB that are personal to one user. The erasure rewrote all of them in one transaction,
// which exceeded 2 MiB at every retry.
import { execFileSync } from "node:child_process";
import { Cluster, callAction, expectEqual, pollCondition, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start({
  hasConsole: true,
  tables: `[types.mailbox]\nkind = "container"\n[types.letter]\nkind = "item"\nfields.author = { type = "object" }
fields.address = { type = "text", personal_to = "author" }\nfields.body = { type = "text" }`,
  script: `nimbara.define_action("create_mailbox", function(player) return nimbara.create_object("mailbox", {position = player.position}).id end)
nimbara.define_action("post", function(player, id)
  local fields = {author = player, address = "12 Elm Street", body = string.rep("x", 2000)}
  for _ = 1, 50 do nimbara.mint_item(nimbara.get_object(id), "letter", 1, {fields = fields}) end
end)`,
});
const ada = await cluster.connectClient("ada");
const mailbox = await callAction(ada, "create_mailbox");
for (let count = 0; count < 30; ++count) await callAction(ada, "post", mailbox);
await cluster.callApi("erase", { account: "ada" });
const listResults = async (command) => (await cluster.requireApi(`log?command=${command}`)).operations.map(({ result }) => result);
await pollCondition(async () => (await listResults("erased")).length > 0, 30_000);
expectEqual("the distinct results of the commands", [...new Set(await listResults("erase_object"))], ["OK"]);
await requireCommand("export", cluster.directory, "-o", `${cluster.directory}/export.sqlite`);
const counts = execFileSync("sqlite3", [`${cluster.directory}/export.sqlite`, "SELECT count(*), sum(address != '') FROM fields_letter"], { encoding: "utf8" });
expectEqual("the numbers of letters and of addresses", counts.trim(), "1500|0");
