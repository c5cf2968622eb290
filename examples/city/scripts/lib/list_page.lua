-- Returns one page of a query as an action's result. The player gets the next page with after=NEXT.
-- The page omits an entry for which describe_entry returns nil.
local check = require("lib.check")

return function(type_name, index_name, options, arguments, describe_entry)
  options.cursor = check.get_value(arguments, "after")
  local entries, cursor = nimbara.query_index(type_name, index_name, options)
  local descriptions = {}
  for _, entry in ipairs(entries) do descriptions[#descriptions + 1] = describe_entry(entry) end
  return {entries = descriptions, next = cursor}
end
