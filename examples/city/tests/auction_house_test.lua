test.define("a listing sells once, while its seller is offline", function()
  local seller, buyer = test.log_in("ada"), test.log_in("bob")
  nimbara.mint_item(seller, "guitar")
  local listing = test.call_action(seller, "auction", {item = "guitar", price = 120})
  test.log_out(seller)

  test.call_action(buyer, "buyout", {listing = listing})

  test.assert_equal(test.try_action(buyer, "buyout", {listing = listing}).detail, "no such listing")
  test.assert_equal(buyer.items[1].type, "guitar")
  test.assert_equal({seller.balance, buyer.balance}, {620, 380})
end)

test.define("the listing of a deleted seller leaves the list", function()
  local buyer, seller = test.log_in("ada"), test.log_in("bob", {character = test.create_character("bob", "One")})
  for index, player in ipairs({buyer, seller}) do
    nimbara.mint_item(player, "guitar")
    test.call_action(player, "auction", {item = "guitar", price = 50 * index})
  end
  test.log_out(seller)
  test.create_character("bob", "Two")

  test.delete_character("bob", seller)
  test.advance_clock(1)

  test.assert_equal(#test.call_action(buyer, "listings", {item = "guitar"}).entries, 1)
end)
