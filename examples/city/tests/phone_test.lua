test.define("a text reaches an offline player's inbox and the history", function()
  local ada, bob = test.log_in("ada"), test.log_in("bob")
  test.wait_until(function() return ada.fields.phone_number ~= 0 and bob.fields.phone_number ~= 0 end)
  local from, to = ada.fields.phone_number, bob.fields.phone_number
  test.log_out(bob)

  test.call_action(ada, "text", {to = to, text = "Hello"})
  test.advance_clock(1)

  test.log_in("bob")
  local expected = {{from = from, text = "Hello"}}
  test.assert_equal(test.call_action(bob, "inbox"), expected)
  test.assert_equal(test.call_action(ada, "history", {with = to}).entries, expected)
end)

test.define("a text to a deleted character is not delivered", function()
  local ada = test.log_in("ada")
  local bob = test.log_in("bob", {character = test.create_character("bob", "One")})
  test.wait_until(function() return bob.fields.phone_number ~= 0 end)
  test.log_out(bob)
  test.create_character("bob", "Two")
  test.delete_character("bob", bob)

  test.call_action(ada, "text", {to = bob.fields.phone_number, text = "Hello"})
  test.advance_clock(1)

  test.assert_equal({ada.fields.undelivered_text_count, #bob.fields.inbox}, {1, 0})
end)
