-- A script that only the cities of `nimbara test` have. It runs a test's uses of the script API.
local operations = {
  call = function(name, ...)
    local api_function = nimbara[name] or error("nimbara has no function '" .. name .. "'")
    return api_function(...)
  end,
  get_property = function(object, name) return object[name] end,
  set_property = function(object, name, value) object[name] = value end,
  get_field = function(object, name) return object.fields[name] end,
  set_field = function(object, name, value) object.fields[name] = value end,
}

-- An action's result has at most 8 KiB, so the test assembles a larger one from events.
local MAX_PART_BYTE_COUNT = 7000

-- Returns at least the size of the serialized value.
local function estimate_size(value)
  if type(value) == "string" then return #value + 10 end
  local byte_count = 16
  if type(value) == "table" then
    for key, element in pairs(value) do byte_count = byte_count + estimate_size(key) + estimate_size(element) end
  end
  return byte_count
end

-- Each event has elements of the table at `path`, as pairs of a key and a value.
local function emit_parts(actor, path, value)
  local elements, byte_count = {}, 0
  local function emit_elements()
    nimbara.emit_event("nimbara_test_part", {path = path, elements = elements}, {character = actor})
    elements, byte_count = {}, 0
  end
  for key, element in pairs(value) do
    local element_byte_count = estimate_size({key, element})
    if element_byte_count > MAX_PART_BYTE_COUNT and type(element) == "table" then
      local element_path = {table.unpack(path)}
      table.insert(element_path, key)
      emit_parts(actor, element_path, element)
    else
      if byte_count + element_byte_count > MAX_PART_BYTE_COUNT then emit_elements() end
      table.insert(elements, {key, element})
      byte_count = byte_count + element_byte_count
    end
  end
  emit_elements()
end

-- A sent sequence has no gaps, so each argument and result is a sequence of at most one value.
nimbara.define_action("nimbara_test_bridge", function(actor, request)
  -- An item is accessible once the handler has read the top of its holders.
  for _, root in ipairs(request.roots) do local _ = root.is_accessible end
  local arguments = {}
  for index, argument in ipairs(request.arguments) do arguments[index] = argument[1] end
  local outcome = table.pack(pcall(operations[request.operation], table.unpack(arguments, 1, #request.arguments)))
  if not outcome[1] then
    local cause = outcome[2]
    if type(cause) ~= "string" then cause = cause.message or "the call was refused: " .. cause.code end
    return {error = cause:gsub("^nimbara_test_bridge%.lua:%d+: ", "")}
  end
  local results = {}
  for index = 2, outcome.n do results[index - 1] = {outcome[index]} end
  if estimate_size(results) <= MAX_PART_BYTE_COUNT then return {results = results} end
  emit_parts(actor, {"results"}, results)
  return {has_parts = true}
end, {is_privileged = true, allows_restrained_actor = true})
