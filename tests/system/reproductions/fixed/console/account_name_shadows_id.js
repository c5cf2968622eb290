// `staff return --from ID` takes the money of a player whose account name is that number.
// --control gives the bystander another name.
import { Cluster, IS_CONTROL, expectEqual, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[placements.fund]\ntype = "account"\nunique_key = "fund"\nbalance = 250' });
const { id } = await cluster.requireApi("object?object=fund");
const ada = await cluster.connectClient("ada");
const bystander = cluster.startClient(IS_CONTROL ? "bystander" : id);
await bystander.ready;
const returnCash = (from) => runCommand("staff", "return", "ada", cluster.directory, "--amount", 250, "--from", from, "--reason", "Undeliverable goods");
if (!IS_CONTROL) {
  await cluster.waitForHistory(ada);
  for (const runAmbiguousCommand of [() => returnCash(id), () => runCommand("history", id, cluster.directory)]) {
    const outcome = await runAmbiguousCommand().then(JSON.stringify, String);
    expectEqual(`whether ${outcome} reports the ambiguity`, outcome.includes("is ambiguous"), true);
  }
}
await returnCash(IS_CONTROL ? id : `id:${id}`);
expectEqual("the fund's balance", (await cluster.requireApi("object?object=fund")).balance, 0);
expectEqual("the bystander's balance", bystander.privateState.balance, 500);
