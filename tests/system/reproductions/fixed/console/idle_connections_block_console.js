// One address without a token holds every connection of the console, so staff get no answer. --control opens 100.
import { once } from "node:events";
import net from "node:net";
import { Cluster, IS_CONTROL, expectEqual, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const [host, port] = cluster.consoleAddress.split(":");
for (let index = 0; index < (IS_CONTROL ? 100 : 600); ++index) {
  await once(net.connect({ host, port, localAddress: "127.0.0.2" }).on("error", () => {}), "connect");
}
const { exitCode, stderr } = await runCommand("staff", "log", cluster.directory);
expectEqual(`the exit code of staff log (${stderr.trim()})`, exitCode, 0);
