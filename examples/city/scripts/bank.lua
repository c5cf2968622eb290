-- At an ATM, all players with the same job use one account.
local check = require("lib.check")

local MAX_AMOUNT = 1000

local function find_account(player, atm)
  check.require_target(player, atm, "atm")
  check.require_uncuffed(player)
  return nimbara.find_by_key("faction:" .. player.fields.job) or nimbara.refuse("get a job first")
end

nimbara.define_action("balance", function(player, _, atm)
  return find_account(player, atm).balance
end)

-- Two withdrawals can't overdraw the account, even on different nodes: each is a transaction.
nimbara.define_action("withdraw", function(player, arguments, atm)
  local account = find_account(player, atm)
  local amount = check.get_integer(arguments, "amount", 1, MAX_AMOUNT)
  local job, deposits = player.fields.job, player.fields.deposits
  local deposited_amount = deposits[job] or 0
  if amount > deposited_amount and player.fields.managed_job ~= job then
    nimbara.refuse(("only a manager may withdraw more than the $%d that you deposited"):format(deposited_amount))
  end
  deposits[job] = math.max(deposited_amount - amount, 0)
  nimbara.transfer_money(account, player, amount)
  local text = ("%s withdrew $%d"):format(player.name, amount)
  nimbara.emit_event("withdrawal", {text = text, amount = amount}, {channel = player.fields.job})
  return account.balance
end)

-- A deposit needs no answer, so it is a message. One without a handler is accepted.
nimbara.define_action("deposit", function(player, arguments, atm)
  local amount = check.get_integer(arguments, "amount", 1, MAX_AMOUNT)
  nimbara.send_message(player, find_account(player, atm), "deposit", {money = amount})
  local job, deposits = player.fields.job, player.fields.deposits
  deposits[job] = (deposits[job] or 0) + amount
end)

-- Anybody can take a job, so only a privileged token decides who may spend its account.
nimbara.define_action("set_manager", function(player, arguments, target)
  local member = target or player
  member.fields.managed_job = check.get_value(arguments, "is_manager") == true and member.fields.job or ""
end, {is_privileged = true, allows_remote_target = true})
