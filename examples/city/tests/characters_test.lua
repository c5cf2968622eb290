local function assert_refusal(expected, call, ...)
  local has_succeeded, message = pcall(call, ...)
  assert(not has_succeeded and message:find(expected, 1, true), ("expected '%s', got %s"):format(expected, message))
end

test.define("a user's characters have their own names and cash, and one is online", function()
  local officer, thief = test.create_character("ada", "Officer Kim"), test.create_character("ada", "Lefty")
  test.log_in("ada", {character = officer})
  test.call_action(officer, {action = "remote_pay", target = thief, amount = 5})

  test.log_in("ada", {character = thief})

  test.assert_equal({officer.name, officer.balance, officer.is_online}, {"Officer Kim", 495, false})
  test.assert_equal({thief.name, thief.balance, thief.is_online}, {"Lefty", 505, true})
  test.assert_equal({thief.account, thief.character_number}, {"ada", 2})
end)

test.define("a deleted character keeps its cash, and counts for a day", function()
  local first = test.create_character("ada", "One")
  local second = test.create_character("ada", "Two")
  test.create_character("ada", "Three")

  test.delete_character("ada", first)

  test.assert_equal({first.is_deleted, first.balance}, {true, 500})
  test.assert_equal(test.log_in("ada"), second)
  assert_refusal("counts toward the limit", test.create_character, "ada", "Four")
  test.shift_wall_clock(24 * 3600)
  test.create_character("ada", "Four")
end)

test.define("a character in handcuffs can't be deleted", function()
  test.create_character("ada", "One")
  local suspect = test.create_character("ada", "Two")
  suspect.fields.is_cuffed = true

  assert_refusal("in handcuffs", test.delete_character, "ada", suspect)
end)

test.define("an unverified account is refused", function()
  assert_refusal("verify your account", test.log_in, "ada", {claims = {is_verified = false}})
  test.log_in("ada", {claims = {is_verified = true}})
end)

test.define("a moderator's ban covers every character", function()
  local moderator = test.log_in("sam", {claims = {is_moderator = true}})
  test.create_character("bob", "One")
  local offender = test.log_in("bob", {character = test.create_character("bob", "Two")})
  test.assert_equal(test.try_action(offender, "ban", {account = "sam", reason = "revenge", hours = 1}).code, "refused")

  test.call_action(moderator, "ban", {account = "bob", reason = "spam", hours = 1})

  test.wait_until(function() return not offender.is_online end)
  assert_refusal("spam", test.log_in, "bob")
  assert_refusal("spam", test.create_character, "bob", "Three")
  test.call_action(moderator, "unban", {account = "bob"})
  test.log_in("bob", {character = offender})
end)
