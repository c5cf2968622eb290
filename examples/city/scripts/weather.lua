-- The weather is a world field, so every script can read it and every client receives it.
local check = require("lib.check")

nimbara.define_action("weather", function()
  return nimbara.get_world_field("weather")
end)

nimbara.define_action("set_weather", function(_, arguments)
  nimbara.set_world_field("weather", check.get_text(arguments, "weather", 20))
end, {is_privileged = true})
