nimbara.on_login(function(player)
  nimbara.create_object("note", { fields = { author = player, rank = #player.account } })
  nimbara.set_world_field("weather", "rain")
end)
