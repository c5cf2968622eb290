// `allowlist` gets status 503, which promises no effect, but has registered the account with its starting cash.
// --control sends `freeze`, which has no effect.
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
await cluster.stopProcesses("gateway-0");
const { status } = await cluster.callApi(IS_CONTROL ? "freeze" : "allowlist", { account: "ada" });
await sleep(500);
expectEqual(`the status of the account's object after a request with status ${status}`, (await cluster.callApi("object?object=ada")).status, status < 400 ? 200 : 404);
