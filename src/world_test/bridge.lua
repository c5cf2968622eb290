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

-- A sent sequence has no gaps, so each argument and result is a sequence of at most one value.
nimbara.define_action("nimbara_test_bridge", function(_, request)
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
  return {results = results}
end, {is_privileged = true, allows_restrained_actor = true})
