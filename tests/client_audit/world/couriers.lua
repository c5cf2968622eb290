-- Couriers pass cash and parcels between the districts without a pause, and teleport, so a backup's cut has loans,
-- messages and sealed groups. The counts are those of COURIER in world.js, and the positions those of OUTPOSTS_M.
nimbara.on_create("courier", function(courier)
  nimbara.mint_item(courier, "parcel", 50)
  nimbara.set_timer(courier, "deliver", 0.2, {interval = 0.2})
end)

nimbara.on_timer("deliver", function(courier)
  local other = nimbara.find_by_key("courier:" .. math.random(0, 7))
  local parcel = nimbara.find_item(courier, "parcel")
  if other == courier or math.random(3) == 1 then
    nimbara.teleport(courier, {x = 200 + 1600 * math.random(0, 1), y = 200 + 1600 * math.random(0, 1)})
  elseif math.random(2) == 1 then
    nimbara.send_message(courier, other, "payment", {money = math.min(courier.balance, 3)})
  else
    nimbara.transfer_money(courier, other, math.min(courier.balance, 2))
    if parcel then nimbara.transfer_item(parcel, courier, other, 1) end
  end
end)
