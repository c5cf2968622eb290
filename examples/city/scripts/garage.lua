-- A player's car is a registration record. A vehicle exists only while the car is out of the garage.
local check = require("lib.check")
local fold_case = require("lib.fold_case")
local list_page = require("lib.list_page")

local CAR_PRICE = 200

nimbara.define_action("buy_car", function(player, arguments)
  check.require_uncuffed(player)
  nimbara.burn_money(player, CAR_PRICE)
  local registration = nimbara.create_object("registration", {
    fields = {owner = player, owner_name = fold_case(player.name), color = check.get_text(arguments, "color", 20)},
  })
  registration.fields.plate = ("PA%X"):format(registration.id) -- An id is unique.
  return registration.fields.plate
end)

nimbara.define_action("garage", function(player, arguments)
  return list_page("registration", "by_owner", {equal = {owner = player}}, arguments, function(entry)
    return {plate = entry.fields.plate, color = entry.fields.color, is_parked = entry.fields.car == nil}
  end)
end)

nimbara.define_action("drive", function(player, arguments)
  check.require_uncuffed(player)
  local equal = {owner = player, plate = check.get_text(arguments, "plate", 20):upper()}
  local entry = nimbara.query_index("registration", "by_owner", {equal = equal})[1] or nimbara.refuse("you own no such car")
  -- An entry is a copy, so the decision reads the record itself.
  local registration = entry.object
  local car = registration.fields.car
  if car ~= nil and car.is_accessible then nimbara.refuse("that car is not in the garage") end
  registration.fields.car = nimbara.create_object("car", {
    position = player.position,
    name = registration.fields.plate,
    fields = {color = registration.fields.color, registration = registration},
  })
end)

nimbara.define_action("park", function(player, _, car)
  check.require_target(player, car, "car")
  check.require_uncuffed(player)
  local registration = car.fields.registration
  if registration == nil or registration.fields.owner ~= player then nimbara.refuse("this is not your car") end
  if #car.riders > 0 or #car.items > 0 then nimbara.refuse("empty the car first") end
  registration.fields.car = nil
  nimbara.delete_object(car)
end)
