nimbara.on_login(function(player)
  player.fields.job = "boulangère"
  nimbara.set_timer(player, "payday", 1, { interval = 2 })
end)

nimbara.on_timer("payday", function(player)
  player.fields.payday_count = player.fields.payday_count + 1
end)
