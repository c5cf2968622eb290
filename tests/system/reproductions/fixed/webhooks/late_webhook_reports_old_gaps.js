// A city without webhooks is repaired. Later a player's flood loses its oldest events, and still later the operator adds the first
// webhook. Its cursor starts before the repair, so it gets one request with has_gap for each page of earlier events. Discord gets one
// every 2 s, and new entries wait behind them. --control omits the repair.
import fs from "node:fs";
import { Cluster, IS_CONTROL, callAction, expectEqual, waitUntil } from "../../harness/index.js";
import { restoreInPlace } from "../../harness/recovery.js";
import { once } from "node:events";
import http from "node:http";
import { json } from "node:stream/consumers";

const cluster = await Cluster.start({ hasConsole: true, script: `nimbara.define_action("emit", function(_, values)
  for _ = 1, values.count do nimbara.emit_event("notice", {text = values.text}) end
end)` });
const appendConfiguration = (text) => fs.appendFileSync(`${cluster.directory}/cluster.toml`, text);
if (!IS_CONTROL) await restoreInPlace(cluster);
await cluster.waitForConsole();
await cluster.restartConsole(() => appendConfiguration('[history]\nplayer_event_size = "1MiB"\n'));
const [ada, bob] = await cluster.connectClients("ada", "bob");
for (let index = 0; index < 50; ++index) {
  await callAction(ada, "emit", { count: 200, text: "flood" });
  await callAction(bob, "emit", { count: 50, text: "earlier" });
}
await cluster.waitForHistory(bob);

const bodies = [];
const server = http.createServer(async (request, response) => {
  bodies.push(await json(request));
  response.end();
});
await once(server.listen(0, "127.0.0.1"), "listening");
cluster.environments.set("console", { no_proxy: "*" });
await cluster.restartConsole(() => appendConfiguration(`[[webhooks]]\nname = "new"\nformat = "discord"\nevents = ["notice"]\nurl = "http://127.0.0.1:${server.address().port}/"\n`));
const startTime = Date.now();
await callAction(bob, "emit", { count: 1, text: "present" });
await waitUntil("the webhook has the new event", () => JSON.stringify(bodies).includes("present"), 120_000);
expectEqual(`the number of messages in the ${Date.now() - startTime} ms before the first new event, such as "${bodies[0].content}",`, bodies.length - 1, 0);
