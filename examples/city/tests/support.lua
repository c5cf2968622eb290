local support = {}

-- Logs in, and takes the job at its board.
function support.log_in_with_job(account, job)
  local player, board = test.log_in(account), test.get_placement(job .. "_board")
  nimbara.teleport(player, board)
  test.call_action(player, "job", nil, board)
  return player
end

function support.wait_for_notice(player, text)
  test.wait_until(function()
    for _, event in ipairs(test.take_events(player)) do
      if event.name == "notice" and event.payload.text == text then return true end
    end
  end)
end

return support
