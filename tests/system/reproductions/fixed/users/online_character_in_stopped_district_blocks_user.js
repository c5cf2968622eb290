// If a district stops while a user plays there, the login of its other character waits for a logout that only the stopped district
// can save, because max_online_character_count holds. The client was not told why. --control logs out before the outage.
import { IS_CONTROL, expectEqual, pollCondition } from "../../harness/index.js";
import { startUserWithTwoCharacters } from "../../harness/user_characters.js";

const { cluster, firstId, secondId, firstClient } = await startUserWithTwoCharacters({ hasPlayedSecond: true });
if (IS_CONTROL) await firstClient.logout();
await cluster.stopProcesses(cluster.listReplicaNames(1));
firstClient.abortSession();
const client = cluster.startClient("ada", { character: secondId, loginTimeoutMs: 120_000 });
const causes = [];
client.on("connection", ({ type, detail }) => type === "login_waiting" && causes.push(detail));
if (!IS_CONTROL) {
  await pollCondition(() => causes.length > 0 || client.isLoggedIn, 15_000);
  expectEqual("the state of the login during the outage", { isLoggedIn: client.isLoggedIn, cause: causes[0] },
    { isLoggedIn: false, cause: `character ${firstId} is still online in a district that does not answer` });
  cluster.startProcesses(cluster.listReplicaNames(1));
}
await client.ready;
expectEqual("the character of the login", client.self.id, secondId);
