// The staff command `mint` with a prop's type gets MALFORMED, and docs/operations/staff.md says WRONG_KIND. --control mints an account.
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: `[types.sign]\nkind = "${IS_CONTROL ? "account" : "prop"}"` });
await cluster.connectClient("ada");
expectEqual("the outcome", (await cluster.callApi("mint", { account: "ada", type: "sign", reason: "test" })).body.result, "WRONG_KIND");
