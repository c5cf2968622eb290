test.define("a car leaves the garage once, until its owner parks it", function()
  local ada = test.log_in("ada")
  local plate = test.call_action(ada, "buy_car", {color = "red"})

  test.call_action(ada, "drive", {plate = plate})
  test.assert_equal(test.try_action(ada, "drive", {plate = plate}).detail, "that car is not in the garage")

  local car = nimbara.query_index("registration", "by_plate", {equal = {plate = plate}})[1].fields.car
  test.call_action(ada, "park", nil, car)
  test.assert_equal(test.call_action(ada, "garage").entries, {{plate = plate, color = "red", is_parked = true}})
end)
