-- A cuffed suspect is coupled to the officer: one node moves both, in the same step.
local check = require("lib.check")
local notify = require("lib.notify")

local MAX_CUFF_DURATION_S = 300

local function remove_cuffs(suspect)
  if not suspect.fields.is_cuffed then return end
  suspect.fields.is_cuffed = false
  if suspect.parent then nimbara.uncouple(suspect) end
  nimbara.cancel_timer(suspect, "cuff_timeout")
  notify(suspect, "Your handcuffs are off")
end

-- The officer's `release` or a logout ends the coupling. The cuffs stay, and /cuff couples again.
nimbara.define_action("cuff", function(officer, _, suspect)
  check.require_job(officer, "police")
  check.require_target(officer, suspect, "character")
  check.require_uncuffed(officer)
  nimbara.couple(suspect, officer)
  suspect.fields.is_cuffed = true
  nimbara.set_timer(suspect, "cuff_timeout", MAX_CUFF_DURATION_S)
  notify(suspect, officer.name .. " has handcuffed you")
end)

nimbara.define_action("uncuff", function(officer, _, suspect)
  check.require_job(officer, "police")
  check.require_target(officer, suspect, "character")
  check.require_uncuffed(officer)
  remove_cuffs(suspect)
end)

nimbara.on_timer("cuff_timeout", remove_cuffs)

-- Without these hooks the suspect could break free with `release`, or send evidence away.
local BLOCKED_ACTIONS = {
  "release", "grapple", "mount", "attack", "treat", "lock", "unlock", "consume",
  "give", "take", "store", "buy", "sell", "offer_trade", "accept_trade", "remote_pay", "remote_give",
}
for _, name in ipairs(BLOCKED_ACTIONS) do
  nimbara.before_action(name, check.require_uncuffed)
end

-- An accomplice may have an offer from before the arrest.
nimbara.before_action("accept_trade", function(_, action)
  if action.target.fields.is_cuffed then nimbara.refuse("the seller is in handcuffs") end
end)
