-- The action `echo` requires the value that it last returned to the actor, and returns the next one.
local INTEGERS = {0, -1, 1 << 31, (1 << 53) - 1, 1 << 53, -(1 << 53), (1 << 53) + 1, 100000000000000753, math.maxinteger, math.mininteger}
local NUMBERS = {0.1, -0.0, 2.0, 2.0 ^ 53, 2.0 ^ 63, -2.0 ^ 63, 2.0 ^ 64, 12345678901234568.0, 1e21, 5e-324, 1.7976931348623157e308}
local TEXTS = {"", "12", "object", "table", "__proto__", "toJSON", "value", "NaN", "a\0b", "\"\\\n", "\u{FEFF}a", "Zoë", "\u{2028}", "\u{FFFF}", "\u{1F375}"}

local function nest_value(value, depth, key)
  return depth == 0 and value or {[key] = nest_value(value, depth - 1, key)}
end

local FIRST_VALUES = {100000000000000753, {object = "12"}, {object = "12", table = 1}, nest_value(1, 16, 1), nest_value(1, 16, "key"), INTEGERS, NUMBERS, TEXTS}

local function generate_value(seed)
  if FIRST_VALUES[seed] then return FIRST_VALUES[seed] end
  local function draw_bits()
    seed = seed * 6364136223846793005 + 1442695040888963407
    return seed ~ (seed >> 32)
  end
  local function draw_index(count) return (draw_bits() >> 33) % count + 1 end
  local function draw_element(list) return list[draw_index(#list)] end
  local function draw_value(depth)
    local kind = draw_index(depth == 0 and 30 or depth < 3 and 12 or 8)
    if kind == 1 then return draw_index(2) == 1 end
    if kind == 2 then return draw_element(INTEGERS) end
    if kind == 3 then return draw_bits() // (1 << draw_index(63) - 1) end
    if kind == 4 then return draw_element(NUMBERS) end
    if kind == 5 then return draw_bits() * 2.0 ^ (draw_index(200) - 130) end
    if kind == 6 then return draw_element(TEXTS) end
    if kind == 7 then return utf8.char(draw_index(0x7F), draw_index(0xD7FF), 0xE000 + draw_index(0x101FFF)) end
    if kind == 8 then return nimbara.get_object(draw_bits() >> draw_index(64) - 1 | 1) end
    local result = {}
    for index = 1, draw_index(7) - 1 do
      local key = kind % 2 == 0 and index or draw_element(TEXTS)
      result[key] = draw_value(depth + 1)
    end
    return result
  end
  return draw_value(0)
end

-- JavaScript has one kind of number, so it returns a whole float below 2^53 as the equal integer.
local function are_equal(expected, actual, is_javascript)
  if type(expected) ~= "table" or type(actual) ~= "table" then
    return expected == actual and (math.type(expected) == math.type(actual)
      or is_javascript and math.type(actual) == "integer" and math.abs(expected) < 2.0 ^ 53)
  end
  for key in pairs(actual) do
    if expected[key] == nil then return false end
  end
  for key, element in pairs(expected) do
    if not are_equal(element, actual[key], is_javascript) then return false end
  end
  return true
end

nimbara.define_action("echo", function(actor, value)
  local seed = actor.fields.seed
  if seed > 0 and not are_equal(generate_value(seed), value, actor.account == "typescript") then
    nimbara.refuse("the value of seed " .. seed .. " has changed")
  end
  actor.fields.seed = seed + 1
  return generate_value(seed + 1)
end)
