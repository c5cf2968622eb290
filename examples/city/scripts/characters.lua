-- A user has up to three characters; see [players] in world.toml. The claims are those of the token
-- that the community's website has signed, as in `nimbara token --claims '{"is_moderator":true}'`.
local check = require("lib.check")

nimbara.before_login(function(player, claims)
  if claims.is_verified == false then nimbara.refuse("verify your account on the website first") end
  player.fields.is_moderator = claims.is_moderator == true
end)

nimbara.before_character_delete(function(player)
  if player.fields.is_cuffed then nimbara.refuse("a character in handcuffs can't be deleted") end
end)

local function find_offender(moderator, arguments)
  if not moderator.fields.is_moderator then nimbara.refuse("you are not a moderator") end
  return nimbara.find_by_key("account:" .. check.get_text(arguments, "account")) or nimbara.refuse("no such account")
end

-- The ban covers every character of the account.
nimbara.define_action("ban", function(moderator, arguments)
  local offender = find_offender(moderator, arguments)
  nimbara.ban_user(offender, check.get_text(arguments, "reason"), 3600 * check.get_integer(arguments, "hours", 1, 720))
end)

nimbara.define_action("unban", function(moderator, arguments)
  nimbara.unban_user(find_offender(moderator, arguments), "lifted by " .. moderator.name)
end)
