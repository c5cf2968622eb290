---@meta
-- Type annotations of the script API, for the Lua language server. docs/guides/scripting.md is the manual.
-- Lengths are in meters, angles in degrees counterclockwise from east, and durations in seconds.

---A value that can be saved or sent. A table is a sequence, or has only string keys.
---@alias Value nil|boolean|integer|number|string|Object|table

---@alias Kind
---| "character"
---| "npc_pedestrian"
---| "npc_vehicle"
---| "vehicle"
---| "door"
---| "shop"
---| "container"
---| "item"
---| "prop"
---| "account"
---| "record"

---@class Position
---@field x number
---@field y number
---@field z? number
---@field heading? number
---@field instance? integer|string The id of an instance, or the name of a defined one; 0, the default, is the city.

---A reference to an object anywhere in the world. References to one object are equal, and work as
---table keys. Reading anything but `id` brings the object to the handler.
---@class Object
---@field id integer
---@field is_accessible boolean False for a deleted object, an item in a message, and an item whose top holder the handler has not read. Every other property but `id` then refuses the handler.
---@field kind Kind
---@field type string? The name of its type in the world's files.
---@field fields table<string, any> The custom fields of its type. Writable. An assignment saves a copy of a table; see `nimbara.copy_table`.
---@field name string Writable.
---@field position Position? Nil for an item, an account or a record.
---@field balance integer
---@field quantity integer The units of an item.
---@field price integer Of one unit of an item. Writable.
---@field holder Object? The object that holds this item.
---@field items Object[] The items that it holds directly.
---@field parent Object? The object that it is coupled to.
---@field riders Object[] Of a vehicle. The first one that has health steers.
---@field is_open boolean Of a door. Writable.
---@field destination Position? Where the action `enter` leads from a door or a prop. Writable, also with an Object.
---@field is_locked boolean Writable.
---@field lock_name string Its lock, or the lock that an item is a key of. Writable.
---@field account string? The account name of a character's user.
---@field character_number integer? From 1, in the order in which the user has created them.
---@field is_deleted boolean Of a character that its user has deleted.
---@field is_online boolean Of a character.
---@field is_frozen boolean A frozen object stops its group, and a frozen character can't act. Writable.
---@field health integer Of a character or an NPC.
---@field max_health integer Of a character or an NPC.
---@field is_muted boolean Of a character whose voice a script or staff have muted.
---@field channels string[] The channels that a character is a member of.
---@field zones string[] The zones with a handler that a character is in.

---@class ActionOptions
---@field is_privileged? boolean Only a privileged token may call it.
---@field allows_remote_target? boolean The target may be far away, offline or without a position.
---@field allows_restrained_actor? boolean A frozen or incapacitated character may call it.
---@field allows_locked_target? boolean The target may be locked, as for a lockpick.

---A built-in action. It also has the fields of the action's message in game.proto, such as `item`.
---@class BuiltInAction
---@field action string Its name, such as "buy".
---@field target Object?
---@field created Object? In after_action: the object that it created.
---@field [string] any

---@class MessageContents
---@field arguments? Value
---@field money? integer Leaves the sender now.
---@field items? Object[] Whole stacks that the sender holds directly. They leave it now.

---@class Message
---@field sender Object For a returned message, the object that didn't accept it.
---@field arguments any
---@field money integer Already added to the receiver's balance.
---@field items Object[] Already held by the receiver.

---@class TimerOptions
---@field key? string Tells apart several timers of one name in one object.
---@field arguments? Value
---@field interval? number Repeats the timer.
---@field clock? "game"|"wall" "game", the default, slows under overload and stops with the cluster.

---Set one of `character`, `channel` and `near`.
---@class Audience
---@field character? Object
---@field channel? string
---@field near? Object|Position
---@field radius? number With `near`; 20 by default.

---@class ObjectOptions
---@field position? Position Required, except for an account or a record.
---@field name? string
---@field fields? table<string, Value>

---@class ItemOptions
---@field name? string
---@field fields? table<string, Value>

---@class NearbyFilter
---@field kind? Kind
---@field type? string

---A copy of an object's public state, which may be a few ticks old.
---@class NearbyObject
---@field object Object
---@field kind Kind
---@field type string?
---@field name string
---@field position Position
---@field distance number
---@field fields table<string, any> Its public fields.

---@class QueryOptions
---@field equal? table<string, Value> The values of the index's first fields. False stands for no object.
---@field min? Value An inclusive bound of the next field.
---@field max? Value
---@field prefix? string Instead of `min` and `max`: the start of the next field, a text.
---@field is_descending? boolean
---@field limit? integer From 1 to 100; 20 by default.
---@field cursor? string Continues after the page that returned it.

---@class OnlinePlayerOptions
---@field channel? string Only its members; "*" is everybody.
---@field limit? integer From 1 to 100; 20 by default.
---@field cursor? string Continues after the page that returned it.

---A copy of an object's state. Reading it fetches nothing, and a write to it is not saved.
---@class QueryEntry
---@field object Object
---@field fields table<string, any>
---@field name string
---@field balance integer
---@field position Position?
---@field account string? The account name of a character.

---@class Transfer
---@field time number Seconds since 1970.
---@field amount integer Negative for a payment.
---@field counterparty Object? Nil for a mint or a burn.
---@field action string Such as "buy", "script" or "message".

nimbara = {}

-- Handlers. Call these functions while the script loads.

---Defines an action that players can call. The handler's return value is the result's detail.
---@param name string
---@param handler fun(actor: Object, arguments: any, target: Object?): Value
---@param options? ActionOptions
function nimbara.define_action(name, handler, options) end

---Runs before a built-in action that its rule would accept, in the same transaction.
---@param name string
---@param handler fun(actor: Object, action: BuiltInAction)
function nimbara.before_action(name, handler) end

---Runs after a built-in action, in the same transaction. A refusal undoes the action.
---@param name string
---@param handler fun(actor: Object, action: BuiltInAction)
function nimbara.after_action(name, handler) end

---Runs in the transaction of a player's login, with every claim of its token. `nimbara.refuse` with
---a text refuses the login, and so does an error.
---@param handler fun(character: Object, claims: table<string, any>)
function nimbara.before_login(handler) end

---Like `before_login`, when a user deletes an offline character.
---@param handler fun(character: Object, claims: table<string, any>)
function nimbara.before_character_delete(handler) end

---@param handler fun(character: Object)
function nimbara.on_login(handler) end

---@param handler fun(character: Object)
function nimbara.on_logout(handler) end

---@param zone string
---@param handler fun(character: Object, zone: string)
function nimbara.on_zone_enter(zone, handler) end

---A logout leaves every zone.
---@param zone string
---@param handler fun(character: Object, zone: string)
function nimbara.on_zone_leave(zone, handler) end

---Runs once for each placed or created object of a type, other than an item.
---It runs in the step after the object first becomes live; a dormant object's runs when a handler first
---needs it or queries its type, and a character's before its first on_login. The creating handler does
---not wait for it, so it can overwrite what that handler assigns.
---The unnamed handlers of a type run together, once. A handler with a `name` runs once for each object under
---that name, also for the objects that exist when it is added or renamed.
---@param type string
---@param handler fun(object: Object)
---@param options? {name?: string}
function nimbara.on_create(type, handler, options) end

---@param name string
---@param handler fun(object: Object, arguments: any, key: string)
function nimbara.on_timer(name, handler) end

---A refusal or an error returns the message, with its money and items, to the sender.
---@param name string
---@param handler fun(receiver: Object, message: Message)
function nimbara.on_message(name, handler) end

---Runs when a message comes back because its target refused it or doesn't exist.
---@param name string
---@param handler fun(sender: Object, message: Message)
function nimbara.on_message_return(name, handler) end

---Receives the outcome of claim_key.
---@param handler fun(object: Object, key: string, is_claimed: boolean)
function nimbara.on_key_claim(handler) end

---@class Hit
---@field amount integer In before_damage the damage to deal, and afterwards the health lost.
---@field health integer In before_damage the health before the hit, and afterwards the health left.
---@field attacker? Object Reading a distant attacker delays the hit, which a teleport, a mount or a grapple of the target then evades.
---@field target Object
---@field weapon? Object Only an attack has this field and the later ones.
---@field weapon_type? string
---@field is_aimed? boolean
---@field position? Position The point of impact on the rewound body, or the feet without an aim.

---Runs when an attack hits. The handler may return another amount, or refuse.
---@param handler fun(target: Object, hit: Hit): number?
function nimbara.before_damage(handler) end

---Runs after damage has left a character or an NPC without health.
---@param handler fun(target: Object, hit: Hit)
function nimbara.on_incapacitation(handler) end

---@class MovementViolation
---@field reason "too_fast"|"obstructed"|"too_high"
---@field position Position The reported one.

---Runs at most once per second while a level refuses a player's pose reports.
---@param handler fun(player: Object, violation: MovementViolation)
function nimbara.on_movement_violation(handler) end

---Runs after a staff return has taken goods from `holder`, the outermost holder. It can't prevent the return.
---@param handler fun(holder: Object, recipient: Object)
function nimbara.on_staff_return(handler) end

---Runs for each object in a deleted copy of `template`, or for one member of each coupled group. For an
---offline character it runs when that next becomes live, at the latest with its login. `object.position` still
---has the deleted instance. What the handler leaves there then moves to the template's exit, or is deleted; see
---`nimbara.delete_instance`. After a refusal or an error the group moves to the exit.
---@param template string
---@param handler fun(object: Object)
function nimbara.on_eviction(template, handler) end

---Edits the saved fields of an object whose version is below `version`. Each version needs one.
---`fields` has the fields and defaults that the type had in that version, so a dormant object ends like
---one that stayed live. A field that is new in `version` is nil. Values for names that the type never
---had stay hidden, up to 16 and 8 KiB, until an edit declares them or the next migration drops them.
---@param type string
---@param version integer
---@param migrate fun(fields: table<string, any>)
function nimbara.define_migration(type, version, migrate) end

---Returns a deep, writable copy of a table that could be saved. A handler must not change a table
---after it has assigned that table to a field, so assign a copy to keep changing the original.
---The same holds for the `fields` option of create_object and mint_item, and for a table that was read
---from an object that the handler has since sent, merged or deleted. transfer_item may merge its item,
---so read the field again from the stack that it returns.
---@generic T: table
---@param source T
---@return T
function nimbara.copy_table(source) end

-- Everything below works only inside a handler.

---Ends the handler and undoes its changes. The player gets RESULT_REFUSED with `reason`.
---An object that the handler only read may have changed by the time that the refusal is saved.
---@param reason? Value
function nimbara.refuse(reason) end

---Returns the seconds since 1970.
---The rerun after a query or a key lookup must repeat it, so the calls before it return the same times
---again, unless those are over 2 s old. That limit doubles whenever one call of a handler reaches it.
---@return number
function nimbara.get_time() end

---Returns a copy of a field of `[world_fields]`. Another node's assignment arrives after a few commits.
---@param name string
---@return Value
function nimbara.get_world_field(name) end

---Assigns a field of `[world_fields]`, which every client receives. The latest assignment wins.
---@param name string
---@param value Value `nil` restores the default.
function nimbara.set_world_field(name, value) end

---@param id integer
---@return Object
function nimbara.get_object(id) end

---Finds the object with a unique key. A user's first character has the key "account:NAME", and number N
---has that key followed by U+001F and N.
---@param key string
---@return Object?
function nimbara.find_by_key(key) end

---Returns a page of an index, with live and dormant objects. docs/guides/records.md has the guarantees.
---A page also ends once its objects have 256 KiB, and counts as 25,000 instructions. A queried text has
---at most 128 bytes. False sorts before true, and objects by id, with nil first. A malformed cursor
---refuses the handler with RESULT_MALFORMED.
---@param type string
---@param index string
---@param options? QueryOptions
---@return QueryEntry[] entries
---@return string? cursor Nil after the last page.
function nimbara.query_index(type, index, options) end

---Returns a page of the online characters, by id.
---A membership that a handler gives a borrowed character counts once the loan has returned.
---@param options? OnlinePlayerOptions
---@return QueryEntry[] entries
---@return string? cursor Nil after the last page.
function nimbara.list_online_players(options) end

---Returns the latest changes of the object's balance, newest first. Its type needs a recent_transfer_count.
---The result lacks the transfers of the running handler.
---@param object Object
---@return Transfer[]
function nimbara.list_recent_transfers(object) end

---Claims a unique key after this handler commits; on_key_claim gets the outcome. An object has at
---most one key.
---@param object Object
---@param key string
function nimbara.claim_key(object, key) end

---Returns the visible objects within `radius`, nearest first and without `origin`.
---Objects of other nodes are as of their last saved step; read `object` for an exact decision. The
---first call in an area, or after reading from another node, waits for two round trips to every district,
---and every call waits while one of them is silent, or a changed object in the radius can't return from its borrower.
---Reading an entry's `fields` waits for that object's migration.
---@param origin Object|Position
---@param radius number In metres, at most 128.
---@param filter? NearbyFilter
---@return NearbyObject[]
function nimbara.find_nearby(origin, radius, filter) end

---Returns math.huge if the two are in different instances.
---@param first Object|Position
---@param second Object|Position
---@return number
function nimbara.get_distance(first, second) end

---Creates an object other than an item or a character. It has no money.
---@param type string|Kind
---@param options? ObjectOptions
---@return Object
function nimbara.create_object(type, options) end

---Deletes an object other than a character, with its money and items.
---@param object Object
function nimbara.delete_object(object) end

---Moves the object, and everything that is coupled to it. Characters that carry each other
---arrive at one position, as does what is coupled to them beyond the one nearest to `object`.
---All other members keep their offsets.
---@param object Object
---@param destination Object|Position
function nimbara.teleport(object, destination) end

---Creates an empty copy of an instance with `is_template`, which has the template's level, buildings and zones.
---Ids are never reused.
---@param template string
---@return integer instance The id for `Position.instance`.
function nimbara.create_instance(template) end

---Deletes a result of create_instance, and returns false if it did not exist. Afterwards on_eviction runs for
---what is inside. A group then moves to the template's exit if it has a character, a player vehicle, money,
---items or a unique key. Every other object is deleted.
---@param instance integer
---@return boolean
function nimbara.delete_instance(instance) end

---Returns whether the instance is defined, or a copy that exists. Another node's deletion arrives after a few commits.
---@param instance integer
---@return boolean
function nimbara.has_instance(instance) end

---Returns the name of a defined instance, or that of the template of a copy, also a deleted one.
---@param instance integer
---@return string?
function nimbara.get_instance_name(instance) end

---Makes an NPC move to each waypoint in turn.
---@param npc Object
---@param speed number In meters per second.
---@param waypoints Position[]
function nimbara.set_route(npc, speed, waypoints) end

---@class RayHit
---@field position Position
---@field distance number From the start of the ray, in metres.
---@field normal { x: number, y: number, z: number } Has length 1, and faces the start of the ray.

---Returns the first point of the level, of a building or of the floor between two positions.
---Objects, doors included, don't stop the ray. An object's position is at its feet.
---Each query of the level counts as 200 instructions, plus 20 for each polygon or shape that it
---examines. A second position without `instance` is in the instance of the first.
---@param start Object|Position
---@param target Object|Position At most 2,000 m away, in the same instance.
---@return RayHit?
function nimbara.raycast(start, target) end

---Returns the z coordinate of the highest surface that is below the position, or at most 0.5 m above it.
---@param position Object|Position
---@return number
function nimbara.get_ground_height(position) end

---@class PathOptions
---@field max_node_count? integer The navmesh polygons that the search may expand: 8,192 by default, and at most 32,768.

---@alias PathFailure
---| "no_navmesh"
---| "start_not_walkable"
---| "destination_not_walkable"
---| "unreachable"
---| "search_limit_exceeded" # A path may exist; raise max_node_count.
---| "too_long" # The path exceeds 4,000 m or 512 waypoints.

---Returns the waypoints of a path on the level's navmesh, or nil and the cause. Both positions must be
---within 1 m of a walkable surface on each axis.
---@param start Object|Position
---@param destination Object|Position
---@param options? PathOptions
---@return Position[]?
---@return PathFailure?
function nimbara.find_path(start, destination, options) end

---Makes an NPC follow the result of find_path. Without a path it returns false and the cause, and the
---NPC keeps its route.
---@param npc Object
---@param speed number In meters per second.
---@param destination Object|Position
---@param options? PathOptions
---@return boolean
---@return PathFailure?
function nimbara.set_destination(npc, speed, destination, options) end

---Makes `child` follow every move of `parent`. If the handler has placed one of them after reading the other's `position` or
---finding it in a search, or at the other, they keep the offset that it has seen, although the other may have moved on while the handler waited.
---@param child Object
---@param parent Object
function nimbara.couple(child, parent) end

---Refuses the handler with `not_coupled` if `child` has no parent.
---@param child Object
function nimbara.uncouple(child) end

---Refuses the handler with RESULT_INSUFFICIENT_FUNDS if `source` has less than `amount`.
---@param source Object
---@param destination Object
---@param amount integer
function nimbara.transfer_money(source, destination, amount) end

---Creates money. No other function does.
---@param object Object
---@param amount integer
function nimbara.mint_money(object, amount) end

---@param object Object
---@param amount integer
function nimbara.burn_money(object, amount) end

---Moves units of an item that `source` holds directly, or refuses with RESULT_ITEM_NOT_HELD.
---@param item Object
---@param source Object
---@param destination Object
---@param quantity? integer The whole stack by default.
---@return Object stack The stack that has the units now.
function nimbara.transfer_item(item, source, destination, quantity) end

---Creates a stack of items. No other function does.
---@param holder Object
---@param type string
---@param quantity? integer 1 by default.
---@param options? ItemOptions
---@return Object
function nimbara.mint_item(holder, type, quantity, options) end

---Destroys units of an item that `holder` holds directly.
---@param item Object
---@param holder Object
---@param quantity? integer The whole stack by default.
function nimbara.burn_item(item, holder, quantity) end

---Returns a number that changes with any field, content or cash that `transfer_item` would move.
---Save it with an offer, in a server field, and compare it at the acceptance.
---@param item Object
---@param holder Object
---@param quantity? integer The whole stack by default.
---@return integer
function nimbara.digest_item(item, holder, quantity) end

---Returns the first item of a type that `holder` holds directly.
---@param holder Object
---@param type string
---@return Object?
function nimbara.find_item(holder, type) end

---Moves `quantity` units to a new stack in the same holder, and returns it.
---@param item Object
---@param quantity integer
---@return Object
function nimbara.split_stack(item, quantity) end

---Moves as many units as fit.
---@param source Object
---@param destination Object
function nimbara.merge_stacks(source, destination) end

---Returns whether `holder` has a key of the lock, at any depth.
---@param holder Object
---@param lock_name string
---@return boolean
function nimbara.has_key(holder, lock_name) end

---@param character Object Or an NPC.
---@param amount integer Negative for damage.
---@param cause? Object
function nimbara.change_health(character, amount, cause) end

---@param character Object
---@param channel string
---@param is_member boolean
function nimbara.set_channel_membership(character, channel, is_member) end

---@class VoiceOptions
---@field is_muted? boolean It does not end a mute by staff.
---@field whisper_range? number In meters, up to 200; initially 3. With 0, nobody nearby hears it.
---@field talk_range? number Initially 15.
---@field shout_range? number Initially 40.

---Changes the given voice settings of a character. They are saved, and outlast a logout.
---@param character Object
---@param options VoiceOptions
function nimbara.set_voice(character, options) end

---Logs a character out, after this transaction. Like the next two, it sends a staff command.
---@param character Object
---@param reason string The player sees it.
function nimbara.kick_character(character, reason) end

---Bans every character of the user. A longer ban stays as it is.
---@param character Object
---@param reason string
---@param duration_s? number By default 100 years.
function nimbara.ban_user(character, reason, duration_s) end

---@param character Object
---@param reason string
function nimbara.unban_user(character, reason) end

---Delivers a message exactly once, also to an offline or distant target, which stays where it is.
---It refuses with RESULT_LIMIT_EXCEEDED while too many messages are pending.
---@param sender Object
---@param target Object
---@param name string
---@param contents? MessageContents
function nimbara.send_message(sender, target, name, contents) end

---Sends a message to each online member of a channel, and returns their number.
---@param sender Object
---@param channel string
---@param name string
---@param contents? {arguments: Value}
---@return integer
function nimbara.send_channel_message(sender, channel, name, contents) end

---Records an event for history and webhooks, and sends it to the players in `audience`.
---@param name string
---@param payload? Value
---@param audience? Audience
function nimbara.emit_event(name, payload, audience) end

---Saves a timer in `object`, replacing one with the same name and key.
---A "wall" timer fires when the wall clock reaches its time or when its delay has elapsed on the
---monotonic clock, whichever is first, so a clock that is set back does not delay it. The monotonic
---delay restarts after a failover or dormancy. A failed repeating timer skips the repetitions before
---its retry.
---@param object Object
---@param name string Of its on_timer handler.
---@param delay number
---@param options? TimerOptions
function nimbara.set_timer(object, name, delay, options) end

---Returns whether there was such a timer.
---@param object Object
---@param name string
---@param key? string
---@return boolean
function nimbara.cancel_timer(object, name, key) end
