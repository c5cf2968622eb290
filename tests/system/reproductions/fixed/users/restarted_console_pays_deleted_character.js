// A shop repeats its order until a restarted console answers. The console still replays the log, and chooses the character that
// the user has deleted meanwhile. --control sends the order after the console has caught up.
import { randomBytes } from "node:crypto";
import { createCharacter, deleteCharacter, listCharacters } from "@nimbara/client";
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, callAction, expectEqual, requireCommand, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, script: PAYMENT_SCRIPT, tables: "[players]\nmax_character_count = 2" });
const token = await requireCommand("staff", "add", "shop", cluster.directory, "--role", "integration", "--actions", "pay");
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const [firstClient, ...bystanders] = await cluster.connectClients("ada", "bob", "carl", "dora");
const firstId = firstClient.self.id;
await firstClient.logout();
// The console replays these 24 MB from its last checkpoint, which is up to 64 MiB old.
await Promise.all(bystanders.flatMap((client) => Array.from({ length: 1000 }, () => callAction(client, "ping", randomBytes(4000).toString("hex")))));
await createCharacter(options, "Second");
await deleteCharacter(options, firstId);
await sleep(1000);

await cluster.stopProcesses("console", "SIGTERM");
cluster.startProcesses("console");
if (IS_CONTROL) await cluster.waitForConsole();
let status;
for (let attempt = 0; attempt < 2000 && status !== 200; ++attempt, await sleep(10)) {
  ({ status } = await fetch(`http://${cluster.consoleAddress}/api/invoke`, { method: "POST", body: JSON.stringify({ action: "pay", account: "ada" }),
    headers: { Authorization: `Bearer ${token}`, "Idempotency-Key": "order-1" } }).catch(() => ({})));
}
const { characters } = await listCharacters(options);
expectEqual(`the balance of ada's only undeleted character after an order of 100 (status ${status})`, characters.map(({ balance }) => balance), [600]);
