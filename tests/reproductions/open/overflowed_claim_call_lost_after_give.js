// An item's failed on_key_claim calls beyond 8 KiB move to an overflow account. If the item has another holder at the
// reload, their retry can't find it, and they are discarded. --control omits the change of holder.
import { Cluster, IS_CONTROL, callAction, expectEqual, pollCondition, requireOk, waitUntil } from "../harness/index.js";

const CLAIM_COUNT = 150;
const makeScript = (handlerBody) => `
nimbara.define_action("create_phone", function(player) return nimbara.mint_item(player, "phone") end)
nimbara.define_action("claim_number", function(_, values) nimbara.claim_key(values.phone, values.key) end)
nimbara.on_key_claim(function(phone) ${handlerBody} end)`;
const cluster = await Cluster.start({ tables: '[types.phone]\nkind = "item"\nfields.call_count = { type = "integer", visibility = "public" }',
  script: makeScript('error("a bug in on_key_claim")') });
const [giver, recipient] = await cluster.connectClients("ada", "bob");
const phone = await callAction(giver, "create_phone");
for (let index = 0; index < CLAIM_COUNT; ++index) {
  const key = String(index).padStart(60, "0");
  // At most 16 claims can be pending, so the handlers of the earlier ones have run.
  await waitUntil("the claim has begun", async () => (await giver.actions.call("claim_number", { phone, key })).isOk);
}
if (!IS_CONTROL) await requireOk(giver.actions.give(recipient.self, phone));
await cluster.applyFiles({ "scripts/main.lua": makeScript("phone.fields.call_count = phone.fields.call_count + 1") });
const getCallCount = () => (IS_CONTROL ? giver : recipient).privateState.inventory[0]?.fields.call_count;
await pollCondition(() => getCallCount() === CLAIM_COUNT, 5000);
expectEqual("the number of completed calls", getCallCount(), CLAIM_COUNT);
