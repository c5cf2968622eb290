// An erasure removed the subject and the reason from the staff log's entries of other users that also named the erased one.
import { Cluster, expectEqual, requireCommand } from "../../harness/index.js";

const ACCOUNT = "discord:80351";
const cluster = await Cluster.start({ hasConsole: true });
await cluster.connectClients(ACCOUNT, "bob");
await cluster.requireApi("teleport", { object: "bob", to: ACCOUNT, reason: "bob was stuck" });
await cluster.requireApi("teleport", { object: ACCOUNT, to: "bob", reason: "Ada was stuck" });
await cluster.requireApi("return", { account: "bob", from: ACCOUNT, amount: 100, reason: "Ada stole it" });
await requireCommand("staff", "erase", ACCOUNT, cluster.directory);

const { operations } = await cluster.requireApi("log");
const summaries = operations.filter(({ command }) => ["teleport", "return"].includes(command)).reverse()
  .map(({ arguments: { object, account, amount, reason } }) => [object ?? account, amount, reason].filter(Boolean).join());
expectEqual("the subjects, amounts and reasons", summaries, ["bob,bob was stuck", "", "bob,100"]);
expectEqual("the names of the erased user in the log", JSON.stringify(operations).match(/discord|Ada/g), null);
