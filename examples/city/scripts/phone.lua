-- A phone number is a unique key. An object has only one key, and a character's is its account's
-- name, so each number belongs to a phone_line that forwards texts to its owner.
local check = require("lib.check")
local notify = require("lib.notify")

local MIN_NUMBER, MAX_NUMBER = 1000000, 9999999
local MAX_INBOX_SIZE = 20

local function claim_number(line)
  nimbara.claim_key(line, "phone:" .. math.random(MIN_NUMBER, MAX_NUMBER))
end

nimbara.on_create("character", function(player)
  claim_number(nimbara.create_object("phone_line", {fields = {owner = player}}))
end)

-- The outcome of a claim comes later, because another node may claim the same key meanwhile.
nimbara.on_key_claim(function(line, key, is_claimed)
  local number = key:match("^phone:(%d+)$")
  if number == nil then return end -- Another script's key.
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
  local entry = {from = player.fields.phone_number, text = check.get_text(arguments, "text")}
  -- The line counts the texts in transit too, so that every confirmed text fits into the inbox.
  if line.fields.text_count >= MAX_INBOX_SIZE then nimbara.refuse("that number's inbox is full") end
  line.fields.text_count = line.fields.text_count + 1
  nimbara.send_message(player, line, "forward_text", {arguments = entry})
end)

nimbara.on_message("forward_text", function(line, message)
  nimbara.send_message(line, line.fields.owner, "text", {arguments = message.arguments})
end)

-- A message also reaches an offline character. An event does not, so the inbox keeps the text.
nimbara.on_message("text", function(player, message)
  local inbox, entry = player.fields.inbox, message.arguments
  table.insert(inbox, entry)
  notify(player, ("Text from %d: %s"):format(entry.from, entry.text))
  if #inbox >= MAX_INBOX_SIZE then notify(player, "Your /inbox is full.") end
end)

nimbara.on_login(function(player)
  local text_count = #player.fields.inbox
  if text_count > 0 then notify(player, "Texts in your /inbox: " .. text_count) end
end)

nimbara.define_action("inbox", function(player)
  local inbox = player.fields.inbox
  player.fields.inbox = {}
  if #inbox > 0 then
    local line = nimbara.find_by_key("phone:" .. player.fields.phone_number)
    nimbara.send_message(player, line, "texts_deleted", {arguments = #inbox})
  end
  return inbox
end)

nimbara.on_message("texts_deleted", function(line, message)
  line.fields.text_count = math.max(0, line.fields.text_count - message.arguments)
end)
