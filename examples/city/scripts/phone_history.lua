-- Each delivered text becomes a record, so a history is not limited by the size of a character's fields.
local check = require("lib.check")
local list_page = require("lib.list_page")
local notify = require("lib.notify")

local MAX_STORED_TEXT_COUNT = 10000 -- Per recipient. Without a limit, one player could fill the shard.

local function name_conversation(first_number, second_number)
  return math.min(first_number, second_number) .. ":" .. math.max(first_number, second_number)
end

-- It runs in one transaction with the handler in phone.lua, so a refused text is not stored.
nimbara.on_message("text", function(player, message)
  if player.fields.stored_text_count >= MAX_STORED_TEXT_COUNT then
    return notify(player, "Your history is full. Type /erase.")
  end
  player.fields.stored_text_count = player.fields.stored_text_count + 1
  local from, to, text = message.arguments.from, message.arguments.to, message.arguments.text
  nimbara.create_object("stored_text", {
    fields = {
      conversation = name_conversation(from, to), from = from, to = to, sender = message.arguments.sender,
      text = text, time = nimbara.get_time(),
    },
  })
end)

nimbara.define_action("history", function(player, arguments)
  if player.fields.phone_number == 0 then nimbara.refuse("you have no phone number yet") end
  local conversation = name_conversation(player.fields.phone_number, check.get_integer(arguments, "with", 1000000, 9999999))
  local options = {equal = {conversation = conversation}, is_descending = true}
  return list_page("stored_text", "by_conversation", options, arguments, function(entry)
    return {from = entry.fields.from, text = entry.fields.text}
  end)
end)

-- Deletes the 20 oldest texts that the player has received.
nimbara.define_action("erase", function(player)
  local entries = nimbara.query_index("stored_text", "by_recipient", {equal = {to = player.fields.phone_number}})
  for _, entry in ipairs(entries) do nimbara.delete_object(entry.object) end
  player.fields.stored_text_count = player.fields.stored_text_count - #entries
  return #entries
end)
