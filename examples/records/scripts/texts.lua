-- Each player creates 1,000 records in the 40 s after its login, and each purchase queries a page of 20.
local TEXT_COUNT, BATCH_TEXT_COUNT, BATCH_INTERVAL_S = 1000, 50, 2
local CONVERSATION_COUNT = 10000

nimbara.on_create("character", function(player)
  nimbara.set_timer(player, "send_texts", math.random() * BATCH_INTERVAL_S, {interval = BATCH_INTERVAL_S})
end)

nimbara.on_timer("send_texts", function(player)
  for _ = 1, BATCH_TEXT_COUNT do
    nimbara.create_object("stored_text", {fields = {
      conversation = math.random(CONVERSATION_COUNT), to = math.random(20000), time = nimbara.get_time(),
      text = ("Meet me at door %d with $%d"):format(math.random(9999), math.random(9999)),
    }})
  end
  player.fields.sent_text_count = player.fields.sent_text_count + BATCH_TEXT_COUNT
  if player.fields.sent_text_count >= TEXT_COUNT then nimbara.cancel_timer(player, "send_texts") end
end)

nimbara.after_action("buy", function()
  nimbara.query_index("stored_text", "by_conversation", {min = math.random(CONVERSATION_COUNT), limit = 20})
end)
