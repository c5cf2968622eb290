// After staff have returned cash from a user and then erased that user, the staff log still shows the account's name in
// the return's `detail`. --control replaces the return by a mint for that user.
import { Cluster, IS_CONTROL, expectEqual, requireCommand } from "../../harness/index.js";

const ACCOUNT = "discord:80351";
const cluster = await Cluster.start({ hasConsole: true });
await cluster.connectClients(ACCOUNT, "victim");
await (IS_CONTROL
  ? cluster.requireApi("mint", { account: ACCOUNT, amount: 100, reason: "refund" })
  : cluster.requireApi("return", { account: "victim", from: ACCOUNT, amount: 100, reason: "theft" }));
await requireCommand("staff", "erase", ACCOUNT, cluster.directory);
const { operations } = await cluster.requireApi("log");
if (!operations.some(({ command }) => command === "erased")) throw new Error("the erasure is incomplete");
expectEqual("the list of operations with the erased account's name", operations.filter((operation) => JSON.stringify(operation).includes(ACCOUNT)), []);
