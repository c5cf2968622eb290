local function rent_room(name)
  local player, desk = test.log_in(name), test.get_placement("hotel_desk")
  nimbara.teleport(player, desk)
  test.call_action(player, "room", nil, desk)
  return player
end

test.define("each guest has a room of their own, until the check-out", function()
  local ada, bob = rent_room("ada"), rent_room("bob")
  local room = ada.position.instance
  test.assert_equal(nimbara.get_instance_name(room), "hotel_room")
  test.assert_equal(#nimbara.find_nearby(ada, 20), 2)

  test.call_action(ada, "check_out")

  test.wait_until(function() return ada.position.instance == 0 end)
  test.assert_equal(nimbara.has_instance(room), false)
  test.assert_equal(bob.position.instance, bob.fields.room)
end)
