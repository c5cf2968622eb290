// An account name that is a long number, such as a Steam id, is refused as ambiguous although no object has that id.
// --control uses a name with a letter.
import { Cluster, IS_CONTROL, expectEqual, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const name = `${IS_CONTROL ? "s" : ""}76561198000000001`;
const [ada] = await cluster.connectClients("ada", name);
await cluster.waitForHistory(ada);
const getStatus = async (...request) => (await cluster.callApi(...request)).status;
expectEqual("the outcome of each request", {
  object: await getStatus(`object?object=${name}`),
  history: await getStatus(`history?object=${name}`),
  spectate: await getStatus(`spectate?object=${name}`),
  teleport: await getStatus("teleport", { object: "ada", to: name, reason: "test" }),
  return: await getStatus("return", { account: "ada", from: name, amount: 1, reason: "test" }),
  command: (await runCommand("history", name, cluster.directory)).stderr,
}, { object: 200, history: 200, spectate: 200, teleport: 200, return: 200, command: "" });
