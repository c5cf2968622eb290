-- Random calls of the script API from every type of handler.
local center_m = require("settings").center_m
local types = {"crate", "walker", "car", "gate", "vault"}
local function pick(list) return #list > 0 and list[math.random(#list)] or nil end
local function draw_position()
  if math.random(12) == 1 then return {x = math.random(0, 1999), y = math.random(0, 1999), instance = 7 * math.random(0, 1)} end
  return {x = center_m + math.random(-100, 100), y = center_m + math.random(-100, 100)}
end
local function run_operations(self, extra)
  local pool = {self, self}
  for _, object in ipairs(extra or {}) do pool[#pool + 1] = object end
  pcall(function()
    if math.random(3) > 1 then return end
    local nearby = nimbara.find_nearby(self, 40)
    for _ = 1, 2 do pool[#pool + 1] = (pick(nearby) or {}).object end
  end)
  local function pick_item(holder) return pick(holder.items) end
  local operations = {
    function()
      if self.kind ~= "character" and math.random(4) > 1 then return end
      local name = pick(types)
      pool[#pool + 1] = nimbara.create_object(name, {position = name ~= "vault" and draw_position() or nil})
    end,
    function(first) if math.random(2) == 1 then nimbara.delete_object(first) end end,
    function(first) nimbara.delete_object(pick_item(first)) end,
    function(first) nimbara.teleport(first, draw_position()) end,
    function(first, second) nimbara.teleport(first, second) end,
    function(first) nimbara.set_route(first, math.random(0, 8), {draw_position(), draw_position()}) end,
    function(first, second) nimbara.couple(first, second) end,
    function(first) nimbara.uncouple(first) end,
    function(first) nimbara.mint_money(pick({first, pick_item(first)}), 10) end,
    function(first, second) nimbara.transfer_money(first, second, 1) end,
    function(first) if #first.items < 8 then nimbara.mint_item(pick({first, pick_item(first)}), "coin", math.random(10)) end end,
    function(first, second) nimbara.transfer_item(pick_item(first), first, pick({second, pick_item(second)})) end,
    function(first) nimbara.split_stack(pick_item(first), 1) end,
    function(first, second) nimbara.merge_stacks(pick_item(first), pick_item(second)) end,
    function(first) nimbara.burn_item(pick_item(first), first) end,
    function(first, second)
      local contents = {arguments = {pick(pool)}, items = {pick_item(first)}, money = math.min(first.balance, 1)}
      nimbara.send_message(first, second, "fuzz", contents)
    end,
    function(first, second) nimbara.send_message(first, pick({second, pick_item(second)}), "unhandled", {items = {pick_item(first)}}) end,
    function(first) nimbara.set_timer(first, "fuzz", math.random() * 0.5, {key = tostring(math.random(3)), arguments = {pick(pool)}, clock = pick({"game", "wall"})}) end,
    function(first) nimbara.cancel_timer(first, "fuzz", tostring(math.random(3))) end,
    function(first) nimbara.claim_key(pick({first, pick_item(first)}), "key" .. math.random(300)) end,
    function() pool[#pool + 1] = nimbara.find_by_key("key" .. math.random(300)) end,
    -- The next three reach the limits on nested holders and on fields.
    function(first)
      for _ = 1, math.random(6, 9) do first = first.items[1] or nimbara.mint_item(first, "coin") end
      pool[#pool + 1] = first
    end,
    function(first) first.fields.note = ("x"):rep(math.random(5000)) end,
    function(first) table.insert(first.fields.log, ("y"):rep(math.random(3000))) end,
    function(first) first.is_open = math.random(2) == 1; first.is_frozen = math.random(8) == 1 end,
    function(first) nimbara.change_health(first, math.random(-80, 100), self) end,
    function(first) nimbara.emit_event("fuzz", pool, pick({{near = first}, {character = first}, {channel = "*"}})) end,
  }
  for _ = 1, math.random(5) do
    pcall(function()
      for _ = 1, math.random(2) do pick(operations)(pick(pool), pick(pool)) end
      if math.random(10) == 1 then nimbara.refuse() end
    end)
  end
  if math.random(12) == 1 then nimbara.refuse() end
  return pool
end
nimbara.define_action("fuzz", run_operations, {allows_restrained_actor = true})
nimbara.on_timer("fuzz", run_operations)
nimbara.on_message("fuzz", function(self, message) run_operations(self, {message.sender, message.arguments[1]}) end)
nimbara.on_message_return("fuzz", function(self) run_operations(self) end)
nimbara.on_key_claim(function(self) run_operations(self) end)
nimbara.on_login(function(self) run_operations(self) end)
nimbara.on_logout(function(self) run_operations(self) end)
nimbara.on_zone_enter("center", function(self) run_operations(self) end)
for _, name in ipairs(types) do nimbara.on_create(name, function(self) run_operations(self) end) end
for _, name in ipairs({"mount", "grapple", "give", "remote_give"}) do
  nimbara.before_action(name, function(self, action) run_operations(self, {action.target}) end)
  nimbara.after_action(name, function(self, action) run_operations(self, {action.target}) end)
end
