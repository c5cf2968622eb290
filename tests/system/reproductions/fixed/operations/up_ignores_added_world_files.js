// `up` that has started without world files says nothing when they are added, and never applies them.
import fs from "node:fs";
import { expectEqual, pollCondition, requireCommand, sleep } from "../../harness/index.js";
import { initializeCity } from "../../harness/launcher.js";

const launcher = await initializeCity();
const addFile = (name) => fs.renameSync(`${launcher.directory}/${name}.former`, `${launcher.directory}/${name}`);
for (const name of ["world.toml", "world", "scripts"]) fs.renameSync(`${launcher.directory}/${name}`, `${launcher.directory}/${name}.former`);
await launcher.startCity();
const fetchVersion = async () => JSON.parse(await requireCommand("status", launcher.directory, "--json")).definition_version;
const countNotices = () => launcher.output.split(`run \`nimbara apply ${launcher.directory}\``).length - 1;
const initialVersion = await fetchVersion();
expectEqual("the number of notices without files", countNotices(), 0);

["world.toml", "world"].forEach(addFile);
expectEqual("whether up names the command", await pollCondition(() => countNotices() > 0, 20_000), true);
await sleep(1000);
expectEqual("the version with a part of the files", await fetchVersion(), initialVersion);

const noticeCount = countNotices();
addFile("scripts");
expectEqual("whether up reports a further file", await pollCondition(() => countNotices() > noticeCount, 20_000), true);
await requireCommand("apply", launcher.directory);
expectEqual("whether apply has raised the version", (await fetchVersion()) !== initialVersion, true);
await launcher.stop();
