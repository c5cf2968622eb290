local define_action = nimbara.define_action

define_action("set_up", function(player, values)
  nimbara.teleport(player, values.position)
  nimbara.set_channel_membership(player, "radio", true)
  player.fields.secret = "SECRET:" .. player.account .. ";"
  return values.needs_vehicle and nimbara.create_object("vehicle", {position = values.position})
end)

define_action("list_players", function()
  local accounts = {}
  for index, entry in ipairs(nimbara.list_online_players{channel = "radio", limit = 100}) do accounts[index] = entry.account end
  return accounts
end)

define_action("travel", function(player, values) nimbara.teleport(player, values.position) end)

define_action("broadcast", function(_, values) nimbara.emit_event("broadcast", values.token, {channel = "radio"}) end)

-- Each attack has its own weapon, whose id identifies it in its hit.
define_action("draw_weapon", function(player)
  local former_weapon = nimbara.find_item(player, "rifle")
  if former_weapon then nimbara.burn_item(former_weapon, player) end
  return nimbara.mint_item(player, "rifle")
end)

nimbara.before_damage(function(target, hit)
  nimbara.create_object("hit", {fields = {weapon = tostring(hit.weapon.id), target = tostring(target.id), health = hit.health}})
end)

-- Saves `values.mark` in each kind of object that an erasure covers.
define_action("write_personal_data", function(player, values)
  player.fields.diary = values.mark .. "character"
  nimbara.mint_item(player, "letter", 1, {fields = {text = values.mark .. "item"}})
  nimbara.create_object("profile", {fields = {owner = player, text = values.mark .. "record"}})
  nimbara.create_object("sign", {position = values.position, fields = {owner = player, text = values.mark .. "prop"}})
  return values.mark .. "result"
end)

define_action("count_profiles", function(_, values)
  return #nimbara.query_index("profile", "by_text", {prefix = "PERSONAL_" .. values.number .. "_"})
end)
