-- `nimbara test .` runs each test in a new copy of the world, without starting a cluster.
-- A test uses objects and `nimbara` as a handler does. annotations/nimbara_test.lua describes `test`.

test.define("a player buys a coffee", function()
  local ada = test.log_in("ada")
  local machine = test.get_placement("coffee_machine")

  test.assert_equal(test.call_action(ada, "buy_coffee", nil, machine), 1)

  test.assert_equal(ada.balance, 498)
  test.assert_equal(nimbara.find_item(ada, "coffee").quantity, 1)
  test.assert_equal(machine.fields.sold_count, 1)
end)

test.define("a player without money gets no coffee", function()
  local ada = test.log_in("ada")
  nimbara.burn_money(ada, ada.balance)

  local result = test.try_action(ada, "buy_coffee", nil, test.get_placement("coffee_machine"))

  test.assert_equal(result.code, "insufficient_funds")
  test.assert_equal(ada.items, {})
end)
