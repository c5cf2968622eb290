// The play page logs in as guest:NAME, so it can't play the users of the example's import.
import fs from "node:fs";
import { Cluster, callAction, expectEqual, readExampleCity, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ files: readExampleCity() });
await cluster.connectClient("guest:ada"); // The example's README begins with this guest.
await requireCommand("import", cluster.directory, ...fs.readdirSync("examples/city/import").map((name) => `examples/city/import/${name}`));
const zoe = await cluster.connectClient("guest:zoe");
expectEqual("the name and phone number", [zoe.self.name, await callAction(zoe, "phone")], ["Zoë Marchand", 5550123]);
