-- A sale between two players. The item and the money move in one handler, so no crash and no
-- competing buyer can separate or repeat them.
local check = require("lib.check")
local notify = require("lib.notify")

local MAX_PRICE = 1000000
local MAX_DISTANCE_M = 10
local OFFER_TIMEOUT_S = 30
-- Each offer has a timer in the buyer. Without limits, sellers could use up the room for timers.
local MAX_OFFER_COUNT = 64
local MAX_OFFER_COUNT_PER_SELLER = 8

-- `item` is an item's id, or the name of a type.
local function find_own_item(player, arguments)
  local item = check.get_value(arguments, "item")
  if type(item) == "string" then item = nimbara.find_item(player, check.get_item_type(arguments, "item")) end
  if type(item) ~= "userdata" or not item.is_accessible or item.holder ~= player then
    nimbara.refuse("item= must name an item that you hold")
  end
  return item
end

local function remove_offer(buyer, key)
  buyer.fields.offers[key] = nil
  buyer.fields.offer_digests[key] = nil
  nimbara.cancel_timer(buyer, "offer_timeout", key)
end

-- A seller at its limit replaces its own oldest offer. At the buyer's limit it replaces the oldest
-- of the seller with the most offers, unless that one would then have fewer.
local function enforce_offer_limits(seller, buyer)
  local offer_count, own_numbers, most_numbers = 0, {}, {}
  local numbers_by_seller = {[seller.id] = own_numbers}
  for key, offer in pairs(buyer.fields.offers) do
    offer_count = offer_count + 1
    local numbers = numbers_by_seller[offer.seller.id] or {}
    numbers_by_seller[offer.seller.id] = numbers
    table.insert(numbers, tonumber(key))
    if #numbers > #most_numbers then most_numbers = numbers end
  end
  if #own_numbers >= MAX_OFFER_COUNT_PER_SELLER then
    remove_offer(buyer, tostring(math.min(table.unpack(own_numbers))))
  elseif offer_count >= MAX_OFFER_COUNT then
    if #most_numbers <= #own_numbers + 1 then nimbara.refuse("that player has too many offers") end
    remove_offer(buyer, tostring(math.min(table.unpack(most_numbers))))
  end
end

-- An offer is for one unit, and reserves nothing.
nimbara.define_action("offer", function(seller, arguments, buyer)
  check.require_target(seller, buyer, "character")
  check.require_uncuffed(seller)
  local item = find_own_item(seller, arguments)
  local price = check.get_integer(arguments, "price", 0, MAX_PRICE)
  enforce_offer_limits(seller, buyer)

  -- The buyer accepts by number, so the seller can't change the terms in between.
  local number = buyer.fields.offer_count + 1
  buyer.fields.offer_count = number
  buyer.fields.offers[tostring(number)] = {seller = seller, item = item, price = price}
  buyer.fields.offer_digests[tostring(number)] = nimbara.digest_item(item, seller, 1)
  nimbara.set_timer(buyer, "offer_timeout", OFFER_TIMEOUT_S, {key = tostring(number)})
  notify(buyer, ("%s offers %s for $%d: /accept offer=%d"):format(seller.name, item.name, price, number))
  return number
end)

nimbara.define_action("accept", function(buyer, arguments)
  local key = tostring(check.get_integer(arguments, "offer", 1, math.maxinteger))
  local offer = buyer.fields.offers[key] or nimbara.refuse("no such offer")
  -- The seller may be on another node by now. The engine then fetches it and reruns this handler.
  local seller = offer.seller
  if not seller.is_online or nimbara.get_distance(buyer, seller) > MAX_DISTANCE_M then
    nimbara.refuse("the seller has left")
  end
  check.require_uncuffed(buyer)
  if seller.fields.is_cuffed then nimbara.refuse("the seller is in handcuffs") end
  if seller.is_frozen or seller.health == 0 then nimbara.refuse("the seller is frozen or incapacitated") end
  if nimbara.digest_item(offer.item, seller, 1) ~= buyer.fields.offer_digests[key] then
    nimbara.refuse("the item has changed since the offer")
  end

  nimbara.transfer_item(offer.item, seller, buyer, 1)
  nimbara.transfer_money(buyer, seller, offer.price) -- A refusal here also undoes the line above.
  remove_offer(buyer, key)
  notify(seller, ("%s has paid you $%d"):format(buyer.name, offer.price))
end)

nimbara.on_timer("offer_timeout", function(buyer, _, key) remove_offer(buyer, key) end)
