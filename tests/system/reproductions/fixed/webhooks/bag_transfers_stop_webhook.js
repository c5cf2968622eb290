// A player stores and takes a bag with 128 items 20 times. The webhook's request then has over 100 kB, because the limit of
// 16 KiB ignores `contents`. A receiver with that common body limit gets the same request without end, and no later entry.
// --control uses an empty bag.
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { text } from "node:stream/consumers";
import { Cluster, IS_CONTROL, RING_BAG_SCRIPT, callAction, expectEqual, findObject, pollCondition, requireOk } from "../../harness/index.js";

const MAX_BODY_BYTE_COUNT = 102_400;
const names = [];
let largestByteCount = 0;
const server = http.createServer(async (request, response) => {
  const body = await text(request);
  largestByteCount = Math.max(largestByteCount, body.length);
  if (body.length > MAX_BODY_BYTE_COUNT) response.statusCode = 413;
  else names.push(...JSON.parse(body).events.map(({ name }) => name));
  response.end();
});
await once(server.listen(0, "127.0.0.1"), "listening");
const cluster = await Cluster.start({ hasConsole: true, script: RING_BAG_SCRIPT,
  tables: '[types.bag]\nkind = "item"\n[types.ring]\nkind = "item"\n[placements.locker]\ntype = "container"\nposition_m = [52, 50]',
  configureProcesses(cluster) {
    cluster.writeFiles({ secret: "a secret of the test" });
    fs.appendFileSync(`${cluster.directory}/cluster.toml`,
      `[[webhooks]]\nname = "mock"\nevents = ["transfer.move", "chat"]\nsecret_file = "secret"\nurl = "http://127.0.0.1:${server.address().port}/"\n`);
    cluster.environments.set("console", { no_proxy: "*" });
  } });
const ada = await cluster.connectClient("ada");
const locker = await findObject(ada, "container");
const bag = await callAction(ada, "create_bag", IS_CONTROL ? 0 : 128);
await Promise.all(Array.from({ length: 40 }, (_, index) => requireOk(ada.actions[index % 2 ? "take" : "store"](locker, bag))));
await requireOk(ada.actions.chat("after the transfers"));
const hasChat = await pollCondition(() => names.includes("chat"), 10_000);
expectEqual(`whether the later chat arrives, with requests of up to ${largestByteCount} bytes`, hasChat, true);
