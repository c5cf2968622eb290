local STATUS_INTERVAL_S, PAYCHECK_INTERVAL_S = 5, 600
-- Early enough that every run has one payday, and late enough that it follows the logins.
local FIRST_PAYDAY_DELAY_S = 45

nimbara.on_login(function(player)
  nimbara.set_timer(player, "status", STATUS_INTERVAL_S * math.random(), {interval = STATUS_INTERVAL_S})
end)

nimbara.on_logout(function(player)
  nimbara.cancel_timer(player, "status")
end)

-- Everybody's paycheck is due at the same time.
local function schedule_paycheck(player)
  local time, payday_time = nimbara.get_time(), nimbara.get_world_field("first_payday_time")
  if payday_time == 0 then
    payday_time = time + FIRST_PAYDAY_DELAY_S
    nimbara.set_world_field("first_payday_time", payday_time)
  end
  local delay_s = (payday_time - time) % PAYCHECK_INTERVAL_S
  nimbara.set_timer(player, "paycheck", delay_s, {interval = PAYCHECK_INTERVAL_S, clock = "wall"})
  player.fields.has_paycheck = true
end

nimbara.on_timer("status", function(player)
  player.fields.hunger = player.fields.hunger % 100 + 1
  player.fields.thirst = player.fields.thirst % 100 + 2
  if not player.fields.has_paycheck then schedule_paycheck(player) end
end)

nimbara.on_timer("paycheck", function(player)
  nimbara.mint_money(player, 250)
  nimbara.emit_event("paycheck", {amount = 250}, {character = player})
end)
