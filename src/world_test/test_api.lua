-- Defines the globals of a test file, runs the file, and returns its tests.
-- sdk/lua/nimbara_test.lua is the reference, and test_driver.cpp has the functions of `engine`.
local engine, test_path, tick_hz = ...

-- In this time the handlers that a change has made due are saved, and their events arrive.
local SETTLING_DURATION_S = 3 / tick_hz
local DEFAULT_WAIT_TIMEOUT_S = 10

local tests = {}
local service_character -- The actor of bridge.lua.
local field_copies = {} -- The tables that the test has read from fields and not assigned since.

-- The driver adds the position in the test file.
local function raise_failure(format, ...)
  error(format:format(...), 0)
end

local function format_value(value)
  if type(value) == "string" then return ("%q"):format(value) end
  if type(value) ~= "table" then return tostring(value) end
  local entries = {}
  for key, element in pairs(value) do
    local prefix = key == #entries + 1 and "" or tostring(key) .. " = "
    table.insert(entries, prefix .. format_value(element))
  end
  return "{" .. table.concat(entries, ", ") .. "}"
end

local function are_equal(first, second)
  if type(first) ~= "table" or type(second) ~= "table" then return first == second end
  for key, element in pairs(first) do
    if not are_equal(element, second[key]) then return false end
  end
  for key in pairs(second) do
    if first[key] == nil then return false end
  end
  return true
end

-- Returns its arguments.
local function settle_city(...)
  engine.advance_clock(SETTLING_DURATION_S)
  return ...
end

local function perform_action(character, action)
  local code, detail, created = engine.perform_action(character, action)
  return {code = code:gsub("^RESULT_", ""):lower(), detail = detail, created = created}
end

-- The script API.

-- Adds the parts that bridge.lua has emitted to `detail`.
local function assemble_parts(detail)
  settle_city()
  for _, event in ipairs(engine.take_events(service_character)) do
    if event.name == "nimbara_test_part" then
      local parent = detail
      for _, key in ipairs(event.payload.path) do
        parent[key] = parent[key] or {}
        parent = parent[key]
      end
      for _, element in ipairs(event.payload.elements) do parent[element[1]] = element[2] end
    end
  end
end

local function call_bridge(operation, ...)
  service_character = service_character or engine.log_in("nimbara_test", nil, "service")
  local request = {operation = operation, arguments = {}, roots = {}}
  for index = 1, select("#", ...) do
    local argument = select(index, ...)
    request.arguments[index] = {argument}
    local root = type(argument) == "userdata" and engine.get_root(argument)
    if root and root ~= argument then table.insert(request.roots, root) end
  end
  local result = perform_action(service_character, {script = {name = "nimbara_test_bridge", arguments = request}})
  if result.code ~= "ok" then raise_failure("the call ended with %s", result.code) end
  if result.detail.error then raise_failure("%s", result.detail.error) end
  if result.detail.has_parts then assemble_parts(result.detail) end
  local results = {}
  for index, element in ipairs(result.detail.results) do results[index] = element[1] end
  return table.unpack(results, 1, #result.detail.results)
end

local function make_fields(object)
  return setmetatable({}, {
    __index = function(_, name)
      local value = call_bridge("get_field", object, name)
      if type(value) == "table" then table.insert(field_copies, {name = name, value = value, text = format_value(value)}) end
      return value
    end,
    __newindex = function(_, name, value)
      settle_city(call_bridge("set_field", object, name, value))
      for _, copy in ipairs(field_copies) do
        if copy.value == value then copy.text = format_value(value) end
      end
    end,
    __pairs = function() raise_failure("`fields` can't be listed or compared as a whole; read each field") end,
  })
end

local function check_field_copies()
  for _, copy in ipairs(field_copies) do
    if format_value(copy.value) ~= copy.text then
      raise_failure("the test changed its copy of field '%s' without assigning it to the field", copy.name)
    end
  end
end

engine.set_object_metatable({
  __index = function(object, name)
    if name == "fields" then return make_fields(object) end
    if name == "id" then return engine.get_id(object) end
    return (call_bridge("get_property", object, name))
  end,
  __newindex = function(object, name, value) settle_city(call_bridge("set_property", object, name, value)) end,
  __tostring = function(object) return "Object " .. object.id end,
})

nimbara = setmetatable({}, {
  __index = function(_, name)
    return function(...) return settle_city(call_bridge("call", name, ...)) end
  end,
})

local modules = {}
function require(name)
  local path = name:gsub("%.", "/")
  if modules[path] == nil then
    local chunk
    for _, format in ipairs({"%s.lua", "scripts/%s.lua", "%s/init.lua", "scripts/%s/init.lua"}) do
      chunk = chunk or engine.compile_file(format:format(path))
    end
    if chunk == nil and type(_G[name]) == "table" then return _G[name] end
    if chunk == nil then raise_failure("the world has no script or test file '%s'", name) end
    modules[path] = chunk() or true
  end
  return modules[path]
end

-- The test API.

test = {
  advance_clock = engine.advance_clock,
  get_placement = engine.get_placement,
  take_events = engine.take_events,
  take_script_errors = engine.take_script_errors,
}

function test.define(name, body)
  if tests == nil then raise_failure("test.define can't be called inside a test") end
  if type(name) ~= "string" or type(body) ~= "function" then raise_failure("test.define needs a name and a function") end
  local function run_test()
    body()
    settle_city()
    check_field_copies()
  end
  table.insert(tests, {name = name, run = run_test})
end

function test.log_in(account, options)
  options = options or {}
  return settle_city(engine.log_in(account, options.claims, options.is_privileged and "privileged" or "player", options.character))
end

function test.create_character(account, name)
  return settle_city(engine.create_character(account, nil, name))
end

function test.delete_character(account, character, claims)
  settle_city(engine.delete_character(account, claims, character))
end

function test.log_out(player)
  settle_city(engine.log_out(player))
end

function test.try_action(player, action, arguments, target)
  if type(action) ~= "table" then
    return settle_city(perform_action(player, {target = target, script = {name = action, arguments = arguments}}))
  end
  if type(action.action) ~= "string" then raise_failure("a built-in action needs its name in the key `action`") end
  local fields = {}
  for name, value in pairs(action) do fields[name] = value end
  fields.action, fields.target = nil, nil
  return settle_city(perform_action(player, {target = action.target, [action.action] = fields}))
end

function test.call_action(player, action, arguments, target)
  local result = test.try_action(player, action, arguments, target)
  if result.code == "ok" then return result.detail end
  local detail = result.detail == nil and "" or ": " .. format_value(result.detail)
  raise_failure("action '%s' ended with %s%s", type(action) == "table" and action.action or action, result.code, detail)
end

function test.shift_wall_clock(seconds)
  settle_city(engine.shift_wall_clock(seconds))
end

function test.wait_until(condition, timeout)
  timeout = timeout or DEFAULT_WAIT_TIMEOUT_S
  local deadline = engine.get_elapsed_seconds() + timeout
  while not condition() do
    if engine.get_elapsed_seconds() >= deadline then raise_failure("the condition is still false after %s s", timeout) end
    settle_city()
  end
end

function test.assert_equal(actual, expected)
  if are_equal(actual, expected) then return end
  raise_failure("expected %s, got %s", format_value(expected), format_value(actual))
end

engine.compile_file(test_path)()
local defined_tests = tests
tests = nil
return defined_tests
