-- Transactions.
nimbara.define_action("tip", function(player, amount, recipient)
  nimbara.transfer_money(player, recipient, amount)
end)

nimbara.define_action("wire", function(player, recipient)
  nimbara.send_message(player, recipient, "wire", {money = 5})
end)

nimbara.on_message("wire", function(player, message)
  nimbara.emit_event("wire", {amount = message.money}, {character = player})
end)

nimbara.define_action("snack", function(player)
  local snack = nimbara.find_item(player, "snack")
  if snack then
    nimbara.burn_item(snack, player, 1)
    player.fields.hunger = 0
  else
    nimbara.burn_money(player, 4)
    nimbara.mint_item(player, "snack")
  end
end)

-- Other actions.
nimbara.define_action("emote", function(player, emote)
  player.fields.emote = emote
end)

-- The scenarios' records have conversations from 1 to 10,000.
nimbara.define_action("read_texts", function(_, conversation)
  return #nimbara.query_index("stored_text", "by_conversation", {min = conversation, limit = 20})
end)

nimbara.define_action("count_neighbors", function(player)
  return #nimbara.find_nearby(player, 20, {kind = "character"})
end)

nimbara.define_action("visit", function(player, interior)
  local position = player.position
  nimbara.teleport(player, {x = position.x, y = position.y, instance = interior})
end)
