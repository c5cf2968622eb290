// A client logs out before shard 0's first reply has reached its gateway. The gateway sends no cancellation, so the login keeps the
// city's only slot for 10 s. The gateway's round trip to the log is 600 ms during that login. --control logs out after the first frame.
import { Cluster, IS_CONTROL, expectAtMost, sleep } from "../../harness/index.js";

let proxies;
const cluster = await Cluster.start({
  tables: "[players]\nmax_player_count = 1",
  configureProcesses: async (city) => (proxies = await city.addProxies("gateway-0", 0)),
});
const logInAndOut = async (account) => (await cluster.connectClient(account)).logout();
await logInAndOut("ada");

// The logout has to hit one round trip.
for (let count = 0; count < 3; ++count) {
  await sleep(3000);
  proxies.setDelay(300);
  const ada = cluster.startClient("ada");
  ada.ready.catch(() => {});
  await (IS_CONTROL ? ada.ready : sleep(300));
  await ada.logout();
  await sleep(1000);
  proxies.setDelay(0);
  const startTime = performance.now();
  await logInAndOut("bob");
  expectAtMost("the duration of the next login in ms", Math.round(performance.now() - startTime), 6000);
}
