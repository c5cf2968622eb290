// Two imports of one file run at the same time. Each row is created once, but both commands print it as created, so their
// cash exceeds the city's. --control runs them one after the other.
import { Cluster, IS_CONTROL, expectEqual, requireCommand } from "../../harness/index.js";

const ROW_COUNT = 10_000;
const cluster = await Cluster.start();
cluster.writeFiles({ "import/characters.csv": `type,account,balance\n${Array.from({ length: ROW_COUNT }, (_, index) => `character,user${index},1\n`).join("")}` });
const importCash = async () => Number((await requireCommand("import", cluster.directory, `${cluster.directory}/import/characters.csv`)).match(/cash: (\d+)/)[1]);
const amounts = IS_CONTROL ? [await importCash(), await importCash()] : await Promise.all([importCash(), importCash()]);
expectEqual("the cash that the commands report as created", amounts[0] + amounts[1], ROW_COUNT);
