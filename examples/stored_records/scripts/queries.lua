-- Each purchase queries a page of 20. The scenario's records have conversations from 1 to 10,000.
nimbara.after_action("buy", function()
  nimbara.query_index("stored_text", "by_conversation", {min = math.random(10000), limit = 20})
end)
