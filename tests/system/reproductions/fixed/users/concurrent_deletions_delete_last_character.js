// Two concurrent deleteCharacter calls delete both characters of a user, although the last one can't be deleted. The
// user can then neither log in nor create a character for deletion_cooldown_hours.
// --control sends the second deletion after the result of the first.
import { createCharacter, deleteCharacter, listCharacters } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({ tables: "[players]\nmax_character_count = 2" });
const getOutcome = (request) => request.then(() => "ok", (error) => `${error.reason}: ${error.detail}`);
for (let trial = 1; trial <= 5; ++trial) {
  const options = { gateways: cluster.gateways, token: cluster.makeToken(`user${trial}`) };
  const ids = [(await createCharacter(options, "Ada")).id, (await createCharacter(options, "Bea")).id];
  const firstDeletion = getOutcome(deleteCharacter(options, ids[0]));
  if (IS_CONTROL) await firstDeletion;
  const deletions = await Promise.all([firstDeletion, getOutcome(deleteCharacter(options, ids[1]))]);
  const { characters } = await listCharacters(options);
  const login = await getOutcome(cluster.connectClient(`user${trial}`));
  const creation = await getOutcome(createCharacter(options, "Cleo"));
  console.log({ deletions, login, creation });
  expectEqual(`the user's character count after both deletions in trial ${trial}`, characters.length, 1);
}
