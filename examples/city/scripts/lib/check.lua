-- A player chooses an action's arguments and target freely, so every action checks them.
local check = {}

function check.get_value(arguments, name)
  if type(arguments) == "table" then return arguments[name] end
end

function check.get_integer(arguments, name, min, max)
  local value = check.get_value(arguments, name)
  if math.type(value) ~= "integer" or value < min or value > max then
    nimbara.refuse(("%s= must be a whole number from %d to %d"):format(name, min, max))
  end
  return value
end

function check.get_text(arguments, name, max_byte_count)
  max_byte_count = max_byte_count or 160
  local value = check.get_value(arguments, name)
  if type(value) ~= "string" or value == "" or #value > max_byte_count then
    nimbara.refuse(('%s= must be a "text" of 1 to %d bytes'):format(name, max_byte_count))
  end
  return value
end

-- A player types an item's name as it is shown, such as "Gold bar" for the type gold_bar.
function check.get_item_type(arguments, name)
  return (check.get_text(arguments, name, 64):lower():gsub(" ", "_"))
end

-- The engine has already checked that the target is in reach.
function check.require_target(player, target, type_name)
  if target == nil or target == player or target.type ~= type_name then
    nimbara.refuse("the target must be a nearby " .. type_name)
  end
end

function check.require_job(player, job)
  if player.fields.job ~= job then nimbara.refuse("this needs the job " .. job) end
end

function check.require_uncuffed(player)
  if player.fields.is_cuffed then nimbara.refuse("you are in handcuffs") end
end

return check
