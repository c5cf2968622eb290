-- A phone number is a unique key. An object has only one key, and a character's is its account's
-- name, so each number belongs to a phone_line that forwards texts to its owner.
local check = require("lib.check")
local notify = require("lib.notify")

local MIN_NUMBER, MAX_NUMBER = 1000000, 9999999
local MAX_INBOX_SIZE = 20

local function claim_number(line)
  nimbara.claim_key(line, "phone:" .. math.random(MIN_NUMBER, MAX_NUMBER))
end

local function create_line(player)
  if player.fields.phone_number ~= 0 or player.fields.has_claimed_number then return end
  player.fields.has_claimed_number = true
  claim_number(nimbara.create_object("phone_line", {fields = {owner = player}}))
end

nimbara.on_create("character", create_line, {name = "phone"}) -- With a name, it also runs for existing characters.
nimbara.on_login(create_line) -- An imported character runs no on_create, and may lack a number.

-- The outcome of a claim comes later, because another node may claim the same key meanwhile.
nimbara.on_key_claim(function(line, key, is_claimed)
  local number = key:match("^phone:(%d+)$")
  if number == nil or line.fields.owner == nil then return end -- Another script's key, or an erased user's.
  if not is_claimed then return claim_number(line) end
  nimbara.send_message(line, line.fields.owner, "phone_number", {arguments = tonumber(number)})
end)

nimbara.on_message("phone_number", function(player, message)
  player.fields.phone_number = message.arguments
end)

nimbara.define_action("phone", function(player)
  return player.fields.phone_number
end)

nimbara.define_action("text", function(player, arguments)
  local number = check.get_integer(arguments, "to", MIN_NUMBER, MAX_NUMBER)
  local line = nimbara.find_by_key("phone:" .. number) or nimbara.refuse("no such number")
  local text = check.get_text(arguments, "text")
  -- Only a message: writing a field of the line would move the line to the sender's district.
  nimbara.send_message(player, line, "forward_text", {
    arguments = {sender = player, from = player.fields.phone_number, to = number, text = text},
  })
end)

nimbara.on_message("forward_text", function(line, message)
  local owner = line.fields.owner or nimbara.refuse("the number's user was erased")
  nimbara.send_message(line, owner, "text", {arguments = message.arguments})
end)

-- A message also reaches an offline character. An event does not, so the inbox keeps the text.
nimbara.on_message("text", function(player, message)
  if player.is_deleted then nimbara.refuse("the character is deleted") end
  local inbox = player.fields.inbox
  if #inbox >= MAX_INBOX_SIZE then nimbara.refuse("the inbox is full") end
  local entry = {from = message.arguments.from, text = message.arguments.text, sender = message.arguments.sender}
  table.insert(inbox, entry)
  notify(player, ("Text from %d: %s"):format(entry.from, entry.text))
  if #inbox >= MAX_INBOX_SIZE then notify(player, "Your /inbox is full.") end
end)

-- A refused text returns to the line, which reports that to the text's sender.
nimbara.on_message_return("text", function(line, message)
  nimbara.send_message(line, message.arguments.sender, "text_refused", {arguments = message.arguments})
end)

-- An online player's connection may be down, so the next login reports the text in any case.
local function report_undelivered_text(player, message)
  player.fields.undelivered_text_count = player.fields.undelivered_text_count + 1
  if player.is_online then
    notify(player, ("Not delivered to %d: %s"):format(message.arguments.to, message.arguments.text))
  end
end

nimbara.on_message("text_refused", report_undelivered_text)
nimbara.on_message_return("forward_text", report_undelivered_text)

nimbara.on_login(function(player)
  local text_count = #player.fields.inbox
  if text_count > 0 then notify(player, "Texts in your /inbox: " .. text_count) end
  if player.fields.undelivered_text_count > 0 then
    notify(player, "Your texts that were not delivered: " .. player.fields.undelivered_text_count)
    player.fields.undelivered_text_count = 0
  end
end)

nimbara.define_action("inbox", function(player)
  local texts = {}
  for index, entry in ipairs(player.fields.inbox) do texts[index] = {from = entry.from, text = entry.text} end
  player.fields.inbox = {}
  return texts
end)
