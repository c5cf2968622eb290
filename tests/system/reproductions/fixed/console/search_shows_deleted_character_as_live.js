// `search` and `summaries` list a deleted character like a playable one. --control omits the deletion.
import { createCharacter, deleteCharacter } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, waitUntil } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true, tables: "[players]\nmax_character_count = 2" });
const options = { gateways: cluster.gateways, token: cluster.makeToken("ada") };
const ids = [(await createCharacter(options, "First")).id, (await createCharacter(options, "Second")).id];
if (!IS_CONTROL) await deleteCharacter(options, ids[1]);
await waitUntil("the console has the characters", async () => {
  const { body } = await cluster.callApi("characters?account=ada");
  return (IS_CONTROL || body.characters?.[1]?.status === "deleted") && (await cluster.callApi("search?text=ada")).body.objects?.length === 2;
});
for (const path of ["search?text=ada", `summaries?ids=${ids}`]) {
  const { objects } = await cluster.requireApi(path);
  expectEqual(`the deleted characters of ${path}`, objects.filter(({ status }) => status === "deleted").map(({ id }) => id), IS_CONTROL ? [] : [`${ids[1]}`]);
}
