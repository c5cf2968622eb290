local notify = require("lib.notify")

-- Runs once per character. Only one that a login has created lacks a name.
-- The accounts of the browser page are named "guest:NAME".
nimbara.on_create("character", function(player)
  if player.name == "" then player.name = (player.account or ""):gsub("^guest:", "") end
end)

nimbara.on_login(function(player)
  notify(player, "Welcome to Port Alder. Type /commands.")
end)

nimbara.define_action("commands", function()
  return '/job /quit /parcel /balance /deposit amount= /withdraw amount= /phone /text to= text="" '
    .. '/inbox /911 text="" /cuff /uncuff /offer item= price= /accept offer= /history with= /erase '
    .. '/buy_car color= /garage /drive plate= /park /search name= /officers /auction item= price= /listings item= /buyout listing='
end)
