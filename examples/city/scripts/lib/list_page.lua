-- Returns one page of a query as an action's result. The player gets the next page with after=NEXT.
local check = require("lib.check")

return function(type_name, index_name, options, arguments, describe_entry)
  options.cursor = check.get_value(arguments, "after")
  local entries, cursor = nimbara.query_index(type_name, index_name, options)
  for index, entry in ipairs(entries) do entries[index] = describe_entry(entry) end
  return {entries = entries, next = cursor}
end
