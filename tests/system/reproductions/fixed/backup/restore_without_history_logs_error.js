// A successful restore of a city without a console logged "the history has a gap" as an error.
import { Cluster, expectEqual, requireCommand, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start();
await cluster.connectClient("ada");
await requireCommand("backup", cluster.directory, "-o", `${cluster.directory}/city.backup`);
const { exitCode, stderr } = await runCommand("restore", `${cluster.directory}/city.backup`, `${cluster.directory}/restored`);
expectEqual("the exit code and the errors", [exitCode, stderr.split("\n").filter((line) => line.includes("[error]"))], [0, []]);
