-- A "row" is a note, which is a record, or a cart, which drives across the district borders.
local define_action = nimbara.define_action

local function read_page(query)
  local entries, cursor = nimbara.query_index(query.type, query.index, {
    equal = {group = query.group}, limit = query.limit, is_descending = query.isDescending, cursor = query.cursor})
  local rows = {}
  for index, entry in ipairs(entries) do
    rows[index] = {token = entry.fields.token, revision = entry.fields.revision, score = entry.fields.score}
  end
  return {rows = rows, cursor = cursor}
end

local function start_route(cart, waypoints)
  nimbara.set_route(cart, math.random(5, 25), waypoints)
end

define_action("read_page", function(_, values) return {page = read_page(values.query)} end)

define_action("create_row", function(_, values)
  local is_cart = values.type == "cart"
  local row = nimbara.create_object(values.type, {position = is_cart and values.waypoints[1] or nil,
    fields = {group = values.group, token = values.token, score = values.score, secret = "SECRET:server;"}})
  if is_cart then start_route(row, values.waypoints) end
  return {object = row, revision = 0, page = values.query and read_page(values.query)}
end)

define_action("update_row", function(_, values)
  local row = values.object
  row.fields.revision = row.fields.revision + 1
  row.fields.score = values.score
  if values.isTeleport then nimbara.teleport(row, values.waypoints[1]) end
  if values.type == "cart" then start_route(row, values.waypoints) end
  return {revision = row.fields.revision, page = values.query and read_page(values.query)}
end)

define_action("delete_row", function(_, values)
  nimbara.delete_object(values.object)
  return {page = values.query and read_page(values.query)}
end)

-- Deletes the imported entries with this batch and number, and returns how many there were.
define_action("delete_entry", function(_, values)
  local entries = nimbara.query_index("entry", "by_number", {equal = values})
  for _, entry in ipairs(entries) do nimbara.delete_object(entry.object) end
  return #entries
end)
