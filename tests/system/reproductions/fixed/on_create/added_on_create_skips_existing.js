// An added on_create handler skips existing objects if their type already had one. In --control it had none.
import { Cluster, IS_CONTROL, callAction, expectEqual, readExampleCity, sleep } from "../../harness/index.js";

const allFiles = readExampleCity();
const files = { ...allFiles };
delete files["scripts/phone.lua"];
if (IS_CONTROL) delete files["scripts/welcome.lua"];
const cluster = await Cluster.start({ files });
const client = await cluster.connectClient("ada");
await sleep(2000);
await cluster.applyFiles(allFiles);
await sleep(3000);
expectEqual("whether the existing character has a phone number", (await callAction(client, "phone")) !== 0, true);
