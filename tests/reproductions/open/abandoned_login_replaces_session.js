// A gateway that resumes after a pause completes logins that their clients have abandoned, and so ends
// their sessions on the other gateway. --control kills it instead of resuming it.
import { Cluster, IS_CONTROL, callAction, expectEqual, sleep } from "../harness/index.js";

const cluster = await Cluster.start({ nodeCount: 2, gatewayCount: 2 });
for (let trial = 0; trial < (IS_CONTROL ? 4 : 60); ++trial) {
  const clients = [];
  const endReasons = [];
  for (let index = 0; index < 40; ++index, await sleep(2)) {
    clients.push(cluster.startClient(`player-${trial}-${index}`));
    clients.at(-1).on("end", ({ reason }) => endReasons.push(reason));
  }
  cluster.sendSignal("gateway-0", "SIGSTOP");
  await Promise.all([sleep(3000), ...clients.map(({ ready }) => ready)]);
  await Promise.all(clients.map((client) => callAction(client, "ping")));
  if (IS_CONTROL) await cluster.stopProcesses("gateway-0").then(() => cluster.startProcesses("gateway-0"));
  else cluster.sendSignal("gateway-0", "SIGCONT");
  await sleep(2000);
  expectEqual("the list of the sessions' end reasons", endReasons, []);
  await Promise.all(clients.map((client) => client.logout()));
}
