// `staff return --from ID` takes the money of a player whose account name is that number.
// --control gives the bystander another name.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, runCommand } from "../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: '[placements.fund]\ntype = "account"\nunique_key = "fund"\nbalance = 250' });
const { id } = await cluster.requireApi("object?object=fund");
const [, bystander] = await cluster.connectClients("ada", IS_CONTROL ? "bystander" : id);
await runCommand("staff", "return", "ada", cluster.directory, "--amount", 250, "--from", id, "--reason", "Undeliverable goods");
await pollCondition(() => bystander.privateState.balance !== 500, 5000);
expectEqual("the bystander's balance", bystander.privateState.balance, 500);
