-- A hotel room is a copy of the instance hotel_room. It exists from the check-in to the check-out.
local check = require("lib.check")

local ROOM_PRICE = 20
local STREET = {x = 20, y = 166, heading = 270}

local function create_room()
  local room = nimbara.create_instance("hotel_room")
  nimbara.create_object("door", {name = "Street", position = {x = 20, y = 171, instance = room}}).destination = STREET
  nimbara.create_object("container", {name = "Wardrobe", position = {x = 24, y = 178, instance = room}})
  return room
end

nimbara.define_action("room", function(player, _, desk)
  check.require_target(player, desk, "hotel_desk")
  check.require_uncuffed(player)
  if player.parent then nimbara.refuse("come on foot") end
  if player.fields.room == 0 then
    nimbara.burn_money(player, ROOM_PRICE)
    player.fields.room = create_room()
  end
  nimbara.teleport(player, {x = 20, y = 174, heading = 90, instance = player.fields.room})
end)

-- Whoever is still inside, online or not, ends up at the template's exit. So does a wardrobe with items.
nimbara.define_action("check_out", function(player)
  if player.fields.room == 0 then nimbara.refuse("you have no room") end
  nimbara.delete_instance(player.fields.room)
  player.fields.room = 0
end)
