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
  nimbara.transfer_money(account, player, amount)
  local text = ("%s withdrew $%d"):format(player.name, amount)
  nimbara.emit_event("withdrawal", {text = text, amount = amount}, {channel = player.fields.job})
  return account.balance
end)

-- A deposit needs no answer, so it is a message. One without a handler is accepted.
nimbara.define_action("deposit", function(player, arguments, atm)
  local amount = check.get_integer(arguments, "amount", 1, MAX_AMOUNT)
  nimbara.send_message(player, find_account(player, atm), "deposit", {money = amount})
end)
