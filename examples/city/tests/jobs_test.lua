local support = require("tests.support")

local ADDRESS_POSITIONS = {villa_garden = {x = 54, y = 54}, harbor = {x = 185, y = 52}, police_station = {x = 178, y = 181}}

test.define("the faction pays a salary after a minute", function()
  local ada = support.log_in_with_job("ada", "police")
  test.advance_clock(59)
  test.assert_equal(ada.balance, 500)

  support.wait_for_notice(ada, "Paycheck: $60")

  test.assert_equal(ada.balance, 560)
  test.assert_equal(test.get_placement("police_account").balance, 49940)
end)

test.define("a courier is paid at the parcel's address", function()
  local ada = support.log_in_with_job("ada", "courier")
  test.call_action(ada, "parcel", nil, test.get_placement("courier_board"))

  nimbara.teleport(ada, ADDRESS_POSITIONS[ada.fields.delivery_address])

  support.wait_for_notice(ada, "Delivered: $50")
  test.assert_equal(ada.balance, 550)
  test.assert_equal(nimbara.find_item(ada, "parcel"), nil)
end)

test.define("only a manager withdraws more than the own deposits", function()
  local ada, atm = support.log_in_with_job("ada", "courier"), test.get_placement("plaza_atm")
  nimbara.teleport(ada, atm)
  test.call_action(ada, "deposit", {amount = 100}, atm)
  test.assert_equal(test.try_action(ada, "withdraw", {amount = 101}, atm).code, "refused")
  test.assert_equal(test.try_action(ada, "set_manager", {is_manager = true}).code, "not_permitted")

  test.call_action(test.log_in("staff", {is_privileged = true}), "set_manager", {is_manager = true}, ada)

  test.assert_equal(test.call_action(ada, "withdraw", {amount = 101}, atm), 19999)
  test.assert_equal(ada.balance, 501)
end)
