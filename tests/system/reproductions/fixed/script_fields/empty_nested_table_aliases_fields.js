// An empty table inside one object's field, assigned to another object's field, must not become part of both.
// In --control the nested table has an element.
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";

const cluster = await Cluster.start({
  tables: '[types.character.fields]\ntemplate = { type = "table" }\n[types.ticket]\nkind = "item"\nfields.guests = { type = "table" }',
  script: `
nimbara.define_action("set_template", function(player, template) player.fields.template = template end)
nimbara.define_action("get_template", function(player) return player.fields.template end)
nimbara.define_action("mint_ticket", function(player, guest)
  local ticket = nimbara.mint_item(player, "ticket")
  ticket.fields.guests = player.fields.template.guests
  table.insert(ticket.fields.guests, guest)
end)` });
const client = await cluster.connectClient("ada");
const guests = IS_CONTROL ? ["ada"] : [];
await callAction(client, "set_template", { guests });
await callAction(client, "mint_ticket", "bob");
expectEqual("the template's list of guests", (await callAction(client, "get_template")).guests, guests);
