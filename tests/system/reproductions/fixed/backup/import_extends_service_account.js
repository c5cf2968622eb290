// `import --extend-accounts` adds a character to a service's account, where no token can play it. --control extends a player's.
import { Cluster, IS_CONTROL, expectEqual, runCommand } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: "[players]\nmax_character_count = 2" });
await (await cluster.connectClient("shop", { claims: IS_CONTROL ? {} : { service: true, privileged: true } })).logout();
cluster.writeFiles({ "import/characters.csv": "type,account,name,balance\ncharacter,shop,Kim,9000\n" });
const { exitCode } = await runCommand("import", cluster.directory, `${cluster.directory}/import/characters.csv`, "--extend-accounts");
expectEqual("whether the import succeeds", exitCode === 0, IS_CONTROL);
