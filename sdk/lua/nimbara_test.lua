---@meta
-- Type annotations of the API of `nimbara test`. docs/guides/script-tests.md is the manual.

---@class ActionResult
---@field code string Such as "ok", "refused" or "insufficient_funds".
---@field detail any The handler's return value, or the reason of its refusal.
---@field created Object? The object that a built-in action created.

---@class ReceivedEvent
---@field name string
---@field payload any
---@field channel string?

---Only test files have this global.
test = {}

---Defines a test. The other functions work only inside `body`.
---@param name string
---@param body fun()
function test.define(name, body) end

---Connects a client, and returns its character. A refusal is an error, as in the next two.
---@param account string
---@param options? {is_privileged: boolean?, character: Object?, claims: table<string, any>?}
---@return Object
function test.log_in(account, options) end

---@param account string
---@param name string
---@return Object
function test.create_character(account, name) end

---@param account string
---@param character Object
---@param claims? table<string, any>
function test.delete_character(account, character, claims) end

---@param player Object
function test.log_out(player) end

---Returns the object of [placements.KEY].
---@param key string
---@return Object
function test.get_placement(key) end

---Sends an action from the player's client, and returns its result.
---@param player Object
---@param action string|BuiltInAction A script's action, or a table such as {action = "buy", target = shop, item = item}.
---@param arguments? Value Of a script's action, as is `target`.
---@param target? Object
---@return ActionResult
function test.try_action(player, action, arguments, target) end

---Like try_action, but any code other than "ok" fails the test.
---@param player Object
---@param action string|BuiltInAction
---@param arguments? Value
---@param target? Object
---@return any detail
function test.call_action(player, action, arguments, target) end

---Returns the events that the player's client has received since the last call, oldest first.
---@param player Object
---@return ReceivedEvent[]
function test.take_events(player) end

---Returns the handlers' errors since the last call. An error that a test does not take fails it.
---@return string[]
function test.take_script_errors() end

---Runs every step of the city for this long.
---@param seconds number At most one day.
function test.advance_clock(seconds) end

---Sets the wall clock ahead without running the steps in between. Due "wall" timers fire.
---@param seconds number At most 366 days.
function test.shift_wall_clock(seconds) end

---Advances the clock until `condition` returns a true value.
---@param condition fun(): any
---@param timeout? number Seconds of the city's clock; 10 by default.
function test.wait_until(condition, timeout) end

---Compares tables by their contents.
---@param actual any
---@param expected any
function test.assert_equal(actual, expected) end
