// A removal from the allowlist closes the player's connection, but saves no logout: the character stays online for 45 s.
// --control kicks the player instead.
import { Cluster, IS_CONTROL, expectEqual, makeWorldFile, pollCondition, requireOk, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start();
const moderator = await cluster.connectClient("sam", { claims: { privileged: true } });
const player = await cluster.connectClient("ada");
const sendCommand = (name, value) =>
  requireOk(moderator.sendAction({ target: player.self.id, type: { case: "staff", value: { staffName: "sam", reason: "rules", type: { case: name, value } } } }));
await sendCommand("allowlist", { isEnabled: true });
await cluster.applyFiles({ "world.toml": `is_allowlist_required = true\n${makeWorldFile()}` });
await waitUntil("the moderator sees the player", () => player.isLoggedIn && moderator.objects.has(player.self.id));
await (IS_CONTROL ? sendCommand("kick", {}) : sendCommand("allowlist", { isEnabled: false }));
await player.ended;
expectEqual("whether the character is hidden 10 s after its session ended", await pollCondition(() => !moderator.objects.has(player.self.id), 10_000), true);
