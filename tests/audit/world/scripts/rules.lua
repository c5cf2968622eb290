-- secret-server-source: clients must not receive scripts. script_rules.js states these rules again.
local VERSION = 1 -- Each reload of the audit raises it.

-- Counts the handler's run in `object`, and emits the count, so that the log shows a lost or
-- repeated run.
local function record_run(object, name, token, audience)
  object.fields.handler_count = object.fields.handler_count + 1
  local count = object.fields.handler_count
  nimbara.emit_event(name, {object = object, token = token, count = count, version = VERSION}, audience)
end

nimbara.on_login(function(player)
  player.fields.server_note = "secret-server-character"
  player.fields.controller_note = "secret-controller-" .. player.id .. "."
  record_run(player, "logged_in")
end)

nimbara.on_logout(function(player) record_run(player, "logged_out") end)

nimbara.define_action("write_letter", function(player, arguments)
  local fields = {server_note = "secret-server-letter", controller_note = "letter " .. arguments.token}
  nimbara.mint_item(player, "letter", 1, {fields = fields})
  record_run(player, "write_letter", arguments.token)
end)

nimbara.define_action("barter", function(player, arguments, partner)
  local stack = arguments.item
  if not stack.is_accessible or stack.holder ~= player then nimbara.refuse("item is not held") end
  nimbara.transfer_item(stack, player, partner, arguments.quantity)
  nimbara.transfer_money(partner, player, arguments.amount)
  record_run(partner, "barter", arguments.token, {near = player, radius = 15})
end)

nimbara.define_action("deposit", function(player, arguments)
  local fund = nimbara.find_by_key("fund")
  nimbara.transfer_money(player, fund, arguments.amount)
  record_run(fund, "deposit", arguments.token, {channel = "market"})
  return fund.balance
end)

nimbara.define_action("withdraw", function(player, arguments)
  local fund = nimbara.find_by_key("fund")
  nimbara.transfer_money(fund, player, arguments.amount)
  record_run(fund, "withdraw", arguments.token, {channel = "market"})
  return fund.balance
end)

-- Fetches the recipient, who may be offline or in another district.
nimbara.define_action("tip", function(player, arguments)
  nimbara.transfer_money(player, arguments.recipient, arguments.amount)
  record_run(arguments.recipient, "tip", arguments.token, {character = arguments.recipient})
end)

nimbara.define_action("mail", function(player, arguments)
  nimbara.send_message(player, arguments.recipient, "mail", {money = arguments.amount, arguments = arguments})
  record_run(player, "mail", arguments.token)
end)

nimbara.on_message("mail", function(receiver, message)
  record_run(receiver, "mail_received", message.arguments.token, {character = receiver})
  if message.arguments.is_refused then nimbara.refuse("is_refused is set") end
end)

nimbara.on_message_return("mail", function(sender, message)
  record_run(sender, "mail_returned", message.arguments.token, {character = sender})
end)

nimbara.define_action("start_timer", function(player, arguments)
  local options = {key = arguments.token, clock = arguments.clock}
  nimbara.set_timer(player, "alarm", arguments.delay_ms / 1000, options)
  record_run(player, "start_timer", arguments.token)
end)

nimbara.on_timer("alarm", function(player, _, token)
  record_run(player, "timer_fired", token, {character = player})
end)

nimbara.define_action("fail", function(player, arguments)
  nimbara.mint_money(player, 1000)
  nimbara.send_message(player, arguments.recipient, "mail", {money = 1, arguments = arguments})
  nimbara.set_timer(player, "alarm", 0, {key = arguments.token})
  record_run(nimbara.find_by_key("fund"), "fail", arguments.token, {channel = "*"})
  error("secret-server-error: only a privileged token gets this text")
end)
