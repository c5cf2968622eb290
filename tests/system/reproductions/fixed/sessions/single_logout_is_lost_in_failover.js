// The gateway sends the logout for a newly required allowlist only once. If the character's node hangs then, the session ends,
// but the character stays online for 45 s after the takeover. --control omits the hang.
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile, pollCondition, requireOk, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const moderator = await cluster.connectClient("sam", { claims: { privileged: true } });
const player = await cluster.connectClient("ada");
await waitUntil("the moderator sees the player", () => moderator.objects.has(player.self.id));
if (!IS_CONTROL) cluster.sendSignal("node-0", "SIGSTOP");
await cluster.saveFiles({ "world.toml": `is_allowlist_required = true\n${makeWorldFile()}` });
await player.ended;
await cluster.stopProcesses("node-0");
cluster.startProcesses("node-0");
await requireOk(moderator.actions.call("ping"));
expectEqual("whether the character is hidden 15 s after the takeover", await pollCondition(() => !moderator.objects.has(player.self.id), 15_000), true);
