// A user offers an ID card with a public personal field, and staff erase the user. The recipient's saved offer keeps the field: a new login of the
// recipient receives it. --control omits the offer.
import { Cluster, IS_CONTROL, callAction, expectEqual, requireCommand, requireOk } from "../../harness/index.js";

const cluster = await Cluster.start({ hasConsole: true,
  tables: '[types.card]\nkind = "item"\nfields.real_name = { type = "text", visibility = "public", is_personal = true }',
  script: 'nimbara.define_action("issue_card", function(player) return nimbara.mint_item(player, "card", 1, {fields = {real_name = "Ada Lovelace"}}) end)' });
const [ada, bob] = await cluster.connectClients("ada", "bob");
const card = await callAction(ada, "issue_card");
if (!IS_CONTROL) await requireOk(ada.actions.offerTrade(bob.self, { item: card }, { cash: 1 }));
await bob.logout();
await requireCommand("staff", "erase", "ada", cluster.directory);
const { privateState } = await cluster.connectClient("bob");
expectEqual("the personal values that a later login receives", privateState.tradeOffers.map(({ offeredItem }) => offeredItem.fields.real_name).filter(Boolean), []);
