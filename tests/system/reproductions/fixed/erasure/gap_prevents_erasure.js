// A user has registered during a gap in the history of shard 0, and was in district 1 at its end. `erase` has status 202, and
// never starts, also after a restart of the console. --control leaves the user in district 0 until the console has started.
import { expectEqual, pollCondition, requireOk } from "../../harness/index.js";
import { startWithRegistrationInGap } from "../../harness/gap_support.js";

const { cluster, ada } = await startWithRegistrationInGap();
const id = ada.self.id;
await requireOk(ada.actions.chat("my address is 12 Elm Street"));
await cluster.waitForHistory(ada);
const { status } = await cluster.callApi("erase", { account: "ada" });
await cluster.restartConsole();
const isErased = await pollCondition(async () => (await cluster.requireApi("log?command=erased")).operations.length > 0, 15_000);
const hasChat = JSON.stringify(await cluster.requireApi(`history?object=id:${id}`)).includes("Elm Street");
expectEqual(`the state 25 s after an erasure with status ${status}`, { isErased, hasChat, isOnline: ada.isLoggedIn }, { isErased: true, hasChat: false, isOnline: false });
