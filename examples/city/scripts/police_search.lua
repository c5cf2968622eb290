-- Officers search the registrations by the start of a plate or of an owner's name.
local check = require("lib.check")
local fold_case = require("lib.fold_case")
local list_page = require("lib.list_page")

local function describe_registration(entry)
  return {plate = entry.fields.plate, color = entry.fields.color, owner = entry.fields.owner_name}
end

nimbara.define_action("search", function(player, arguments)
  check.require_job(player, "police")
  if check.get_value(arguments, "plate") ~= nil then
    local options = {prefix = check.get_text(arguments, "plate", 20):upper()}
    return list_page("registration", "by_plate", options, arguments, describe_registration)
  end
  local options = {prefix = fold_case(check.get_text(arguments, "name", 128))}
  return list_page("registration", "by_owner_name", options, arguments, describe_registration)
end)

nimbara.define_action("officers", function(player)
  check.require_job(player, "police")
  local names = {}
  for index, entry in ipairs(nimbara.list_online_players({channel = "police", limit = 50})) do names[index] = entry.name end
  return names
end)
