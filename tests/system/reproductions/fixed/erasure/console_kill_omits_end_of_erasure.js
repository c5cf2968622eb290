// The console is killed at different times after `erase`. After each restart, the staff log must get the entry `erased` of every erasure
// that it lists. --control omits the kills.
import { Cluster, IS_CONTROL, expectEqual, pollCondition, sleep } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
async function listCharacters(command) {
  const { operations } = await cluster.requireApi(`log?command=${command}&limit=1000`);
  return [...new Set(operations.flatMap((operation) => operation.arguments.characters))].sort();
}
for (let round = 0; round < 8; ++round) {
  const account = `user${round}`;
  await (await cluster.connectClient(account)).logout();
  const request = cluster.callApi("erase", { account }).catch(() => {});
  await (round % 2 ? request : Promise.race([request, sleep((round * 313) % 2500)]));
  if (!IS_CONTROL) {
    await cluster.stopProcesses("console");
    cluster.startProcesses("console");
    await cluster.waitForConsole();
  }
  let erased, requested;
  await pollCondition(async () => `${(requested = await listCharacters("erase"))}` === `${(erased = await listCharacters("erased"))}`, 30_000);
  expectEqual(`the characters with the entry \`erased\` after round ${round}`, erased, requested);
}
