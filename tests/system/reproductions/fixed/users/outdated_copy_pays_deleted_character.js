// A console whose links to the replicas stall chooses the character of `invoke` from its outdated copy. The order of a user
// who has replaced its character goes to the deleted one, with status 200. --control omits the stall.
import { createCharacter, deleteCharacter, listCharacters } from "@nimbara/client";
import { Cluster, IS_CONTROL, PAYMENT_SCRIPT, expectEqual, sleep } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({ hasConsole: true, script: PAYMENT_SCRIPT, tables: "[players]\nmax_character_count = 2",
  async configureProcesses(cluster) {
    proxies = await cluster.addConsoleProxies();
  } });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const firstClient = await cluster.connectClient("ada");
const firstId = firstClient.self.id;
await firstClient.logout();
await cluster.requireApi("announce", { text: "The console logs in" });

if (!IS_CONTROL) proxies.stallTraffic();
const secondId = (await createCharacter(options, "Second")).id;
await deleteCharacter(options, firstId);
await cluster.startClient("ada", { character: secondId }).ready;
await sleep(4000); // Exceeds the 3 s after which a request for an object of the copy gets status 503.
const sendOrder = () => cluster.callApi("invoke", { action: "pay", account: "ada" }, { "Idempotency-Key": "order-1" });
const { status } = await sendOrder();
proxies.resumeTraffic();
await cluster.waitForConsole();
await sleep(1000);
if (status !== 200) await sendOrder();
const { characters } = await listCharacters(options);
expectEqual(`the balance of ada's only undeleted character after an order of 100 (status ${status})`, characters.map(({ balance }) => balance), [600]);
