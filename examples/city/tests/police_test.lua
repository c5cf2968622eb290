local support = require("tests.support")

test.define("a suspect in handcuffs can't send money away", function()
  local officer, suspect = support.log_in_with_job("ada", "police"), test.log_in("bob")
  local payment = {action = "remote_pay", target = officer, amount = 5}
  nimbara.teleport(suspect, officer)

  test.call_action(officer, "cuff", nil, suspect)
  test.assert_equal(test.try_action(suspect, payment), {code = "refused", detail = "you are in handcuffs"})

  test.call_action(officer, "uncuff", nil, suspect)
  test.call_action(suspect, payment)
  test.assert_equal(suspect.balance, 495)
end)

test.define("an emergency call reaches the police, once in 30 s", function()
  local officer, caller = support.log_in_with_job("ada", "police"), test.log_in("bob")
  test.take_events(officer)

  test.call_action(caller, "911", {text = "Help"})

  test.assert_equal(test.take_events(officer)[1].name, "dispatch")
  test.assert_equal(test.try_action(caller, "911", {text = "Help"}).detail, "you have just called")
  test.shift_wall_clock(30)
  test.call_action(caller, "911", {text = "Help"})
end)

test.define("only an officer finds a car's owner by its plate", function()
  local officer, owner = support.log_in_with_job("ada", "police"), test.log_in("bob")
  local plate = test.call_action(owner, "buy_car", {color = "red"})

  local page = test.call_action(officer, "search", {plate = plate})

  test.assert_equal(page.entries, {{plate = plate, color = "red", owner = "bob"}})
  test.assert_equal(test.try_action(owner, "search", {plate = plate}).code, "refused")
end)

test.define("the search for a name ignores case in every alphabet", function()
  local officer = support.log_in_with_job("ada", "police")
  for name, prefix in pairs({["Émile"] = "éM", ["Ирина"] = "ирИ", ["łukasz"] = "ŁU", ["Νίκος"] = "ΝΊΚΟΣ", ["İpek"] = "ip"}) do
    local plate = test.call_action(test.log_in(name), "buy_car", {color = "red"})
    test.assert_equal(test.call_action(officer, "search", {name = prefix}).entries[1].plate, plate)
  end
end)
