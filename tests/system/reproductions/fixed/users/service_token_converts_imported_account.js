// A service token logs in with the account of an imported player who has not played yet. The account becomes a service, so the
// player can never log in, and staff can't ban it. --control logs the player in once before. --allowlisted registers the account
// with `allowlist` instead.
// Variants: --allowlisted
import { Cluster, IS_CONTROL, expectEqual, hasOption, requireCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true });
const tryLogin = (claims) => cluster.startClient("ada", { claims }).ready.then(() => "logged in", ({ reason }) => reason);
cluster.writeFiles({ "import/characters.csv": "type,account,name,balance\ncharacter,ada,Ada,9000\n" });
if (hasOption("--allowlisted")) await cluster.requireApi("allowlist", { account: "ada", enabled: true });
else await requireCommand("import", cluster.directory, `${cluster.directory}/import/characters.csv`);
if (IS_CONTROL) await (await cluster.connectClient("ada")).logout();

await tryLogin({ service: true, privileged: true });
expectEqual("the player's login after that of a service token", await tryLogin({}), "logged in");
