// `up` stops the whole city if the console's port is in use at the start. With --map it is the live map's port.
// --control occupies no port.
// Variants: --map
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import { Client } from "@nimbara/client";
import { IS_CONTROL, allocateAddress, expectEqual, hasOption, requireCommand } from "../../harness/index.js";
import { initializeCity } from "../../harness/launcher.js";

const gateways = [`ws://${allocateAddress()}`];
const launcher = await initializeCity(["--gateways", gateways]);
const key = hasOption("--map") ? "map_address" : "console_address";
const address = allocateAddress();
const configuration = fs.readFileSync(`${launcher.directory}/cluster.toml`, "utf8");
launcher.writeFiles({ "cluster.toml": configuration.replace(new RegExp(`^${key} = .*`, "m"), `${key} = "${address}"`) });
const [host, port] = address.split(":");
const otherServer = net.createServer();
if (!IS_CONTROL) await once(otherServer.listen(Number(port), host), "listening");

launcher.startProcesses("up");
expectEqual("whether the city starts", await launcher.waitForOutput("Press Ctrl-C"), true);
expectEqual("whether up names the cause", launcher.readLog("up").includes(`cannot listen on ${address}`), !IS_CONTROL);
await new Client({ gateways, token: await requireCommand("token", launcher.directory, "--account", "ada") }).ready;
otherServer.close();
expectEqual("whether up prints the console's URL", await launcher.waitForOutput("Console: http://"), true);
