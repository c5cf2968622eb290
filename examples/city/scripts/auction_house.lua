-- A listing is a record that holds the item, so it sells while the seller is offline.
local check = require("lib.check")
local list_page = require("lib.list_page")
local notify = require("lib.notify")

local MAX_PRICE = 1000000
local MAX_LISTING_COUNT = 20 -- Per seller.

nimbara.define_action("auction", function(seller, arguments)
  check.require_uncuffed(seller)
  local item_type = check.get_item_type(arguments, "item")
  local item = nimbara.find_item(seller, item_type) or nimbara.refuse("item= must name an item that you hold")
  local price = check.get_integer(arguments, "price", 1, MAX_PRICE)
  -- A query sees the seller's earlier actions, so a burst of them can't exceed the limit.
  if #nimbara.query_index("listing", "by_seller", {equal = {seller = seller}, limit = MAX_LISTING_COUNT}) == MAX_LISTING_COUNT then
    nimbara.refuse("you have too many listings")
  end
  local listing = nimbara.create_object("listing", {fields = {seller = seller, item_type = item_type, price = price}})
  nimbara.transfer_item(item, seller, listing, 1)
  return listing
end)

-- Staff can return a stolen item from its listing, and a user can delete the seller.
local function is_on_sale(listing)
  return #listing.items > 0 and not listing.fields.seller.is_deleted
end

local function close_listing(listing, recipient)
  for _, item in ipairs(listing.items) do nimbara.transfer_item(item, listing, recipient) end
  nimbara.delete_object(listing)
end

local function close_unless_on_sale(listing)
  if not is_on_sale(listing) then close_listing(listing, listing.fields.seller) end
end

-- A query shows neither a listing's items nor its seller's state, so such a listing closes itself.
nimbara.on_staff_return(function(holder)
  if holder.type == "listing" then close_unless_on_sale(holder) end
end)

nimbara.on_message("check_listing", close_unless_on_sale)

nimbara.before_character_delete(function(seller)
  for _, entry in ipairs(nimbara.query_index("listing", "by_seller", {equal = {seller = seller}, limit = MAX_LISTING_COUNT})) do
    nimbara.send_message(seller, entry.object, "check_listing")
  end
end)

-- With item=, the cheapest listings of that type; otherwise the player's own.
nimbara.define_action("listings", function(player, arguments)
  local index, equal = "by_seller", {seller = player}
  if check.get_value(arguments, "item") ~= nil then
    index, equal = "by_price", {item_type = check.get_item_type(arguments, "item")}
  end
  -- An erasure of the seller resets the price, so those listings come first. Each read of a distant listing or
  -- seller borrows it, so the checks end at the page's first offer.
  local has_offer = false
  return list_page("listing", index, {equal = equal}, arguments, function(entry)
    if not has_offer then
      if not entry.object.is_accessible then return end
      if not is_on_sale(entry.object) then return close_listing(entry.object, entry.fields.seller) end
      has_offer = true
    end
    return {listing = entry.object, item = entry.fields.item_type, price = entry.fields.price}
  end)
end)

-- The seller's own buyout is free, and so cancels the listing. Of two buyers, the second finds it deleted.
nimbara.define_action("buyout", function(buyer, arguments)
  check.require_uncuffed(buyer)
  local listing = check.get_value(arguments, "listing")
  if type(listing) ~= "userdata" or not listing.is_accessible or listing.type ~= "listing" then
    nimbara.refuse("no such listing")
  end
  local seller, price = listing.fields.seller, listing.fields.price
  if seller ~= buyer then
    if not is_on_sale(listing) then nimbara.refuse("that listing is no longer on sale") end
    -- Money in a message would return to the buyer if the seller is deleted before the delivery.
    nimbara.transfer_money(buyer, seller, price)
    notify(seller, ("Sold: %s for $%d"):format(listing.fields.item_type, price))
  end
  close_listing(listing, buyer)
end)
