// A city for imports, and queries of its export.
import { execFileSync } from "node:child_process";
import { Cluster, requireCommand, runCommand } from "./index.js";

const TABLES = `[types.character.fields]
job = { type = "text", default = "unemployed" }
biography = { type = "text" }
discord_id = { type = "text" }
[types.gold_bar]
kind = "item"
max_stack_size = 100`;

export const startImportCluster = () => Cluster.start({ tables: TABLES });

// Returns { exitCode, stdout, stderr }. `files` has the contents by name.
export function importFiles(cluster, files) {
  cluster.writeFiles(Object.fromEntries(Object.entries(files).map(([name, text]) => [`import/${name}`, text])));
  return runCommand("import", cluster.directory, ...Object.keys(files).map((name) => `${cluster.directory}/import/${name}`));
}

export async function queryExport(cluster, statement) {
  const file = `${cluster.directory}/export-${performance.now()}.sqlite`;
  await requireCommand("export", cluster.directory, "-o", file);
  return JSON.parse(execFileSync("sqlite3", ["-json", file, statement], { encoding: "utf8" }) || "[]");
}
