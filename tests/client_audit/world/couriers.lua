-- Couriers pass cash and parcels between the districts without a pause, so a backup's cut has loans and messages.
-- The counts are those of COURIER in world.js.
nimbara.on_create("courier", function(courier)
  nimbara.mint_item(courier, "parcel", 50)
  nimbara.set_timer(courier, "deliver", 0.2, {interval = 0.2})
end)

nimbara.on_timer("deliver", function(courier)
  local other = nimbara.find_by_key("courier:" .. math.random(0, 7))
  local parcel = nimbara.find_item(courier, "parcel")
  if other == courier then return end
  if math.random(2) == 1 then
    nimbara.send_message(courier, other, "payment", {money = math.min(courier.balance, 3)})
  else
    nimbara.transfer_money(courier, other, math.min(courier.balance, 2))
    if parcel then nimbara.transfer_item(parcel, courier, other, 1) end
  end
end)
