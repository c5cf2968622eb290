// A user holds 1,500 letters of 2 kB, each with a personal field. The erasure rewrites all of them in one transaction, which
// exceeds 2 MiB and is refused at every retry. The user stays logged in, and no later erasure of any user completes.
// --control holds 500 letters.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition } from "../../harness/index.js";

const cluster = await Cluster.start({
  hasConsole: true,
  tables: '[types.letter]\nkind = "item"\nfields.address = { type = "text", is_personal = true }\nfields.body = { type = "text" }',
  script: `nimbara.define_action("collect", function(player)
  for _ = 1, 50 do nimbara.mint_item(player, "letter", 1, {fields = {address = "12 Elm Street", body = string.rep("x", 2000)}}) end
end)`,
});
const [ada] = await cluster.connectClients("ada", "bob");
for (let count = 0; count < (IS_CONTROL ? 10 : 30); ++count) await callAction(ada, "collect");
await cluster.waitForHistory(ada);
for (const account of ["ada", "bob"]) await cluster.callApi("erase", { account });
const countErasedCharacters = async () => (await cluster.requireApi("log?command=erased")).operations.flatMap((operation) => operation.arguments.characters).length;
await pollCondition(async () => (await countErasedCharacters()) === 2, 10_000);
console.log((await cluster.requireApi("log?command=erase_object")).operations.map((operation) => operation.result).join(" "));
expectEqual("the state after both erasures", { erasedCount: await countErasedCharacters(), isLoggedIn: ada.isLoggedIn }, { erasedCount: 2, isLoggedIn: false });
