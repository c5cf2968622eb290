// For each check, a function that returns a copy of the record with a violation of that check.

const corruptAction = (isSelected, changeAction) => (record) => {
  const index = record.actions.findLastIndex((action) => action.code === "ok" && isSelected(action));
  const action = structuredClone(record.actions[index]);
  changeAction(action);
  return { ...record, actions: record.actions.with(index, action) };
};

const corruptPage = (changeRows) => corruptAction(
  ({ name, values, detail }) => name === "read_page" && values.query.index === "by_token" && detail.page.rows.length > 3,
  ({ detail }) => changeRows(detail.page.rows));

const corruptSession = (changeSession) => (record) => {
  const session = structuredClone(record.sessions[1]); // This player drives a vehicle.
  changeSession(session);
  return { ...record, sessions: record.sessions.with(1, session) };
};

// `changeFrame` gets each frame of the second half of the session, and the states of the objects outside the own group.
const corruptFrames = (changeFrame) => corruptSession(({ frames, character }) => {
  for (const frame of frames.slice(frames.length / 2)) changeFrame(frame, frame.states.filter(({ id, links }) => id !== character && !links.includes(character)));
});

// Half of the clients receive only their own character.
const omitOtherObjects = (record) => ({ ...record, sessions: record.sessions.map((session, index) => (index % 2 ? session : { ...session,
  frames: session.frames.map((frame) => ({ ...frame, removedIds: [], states: frame.states.filter(({ id }) => id === session.character) })) })) });

export const CORRUPTIONS = {
  queries: {
    missing_row: corruptPage((rows) => rows.splice(0, 3)),
    repeated_row: corruptPage((rows) => rows.unshift(rows[0])),
    row_order: corruptPage((rows) => rows.reverse()),
    phantom_row: corruptPage((rows) => ++rows[0].score),
    stale_row: corruptAction(({ name, detail }) => name === "update_row" && detail.page, (action) => {
      action.name = "delete_row";
      action.values.token = action.detail.page.rows.find(({ token }) => token !== action.values.token).token;
    }),
    lost_update: corruptAction(({ name }) => name === "update_row", ({ detail }) => --detail.revision),
    online_players: corruptAction(({ name }) => name === "list_players", ({ detail }) => detail.pop()),
  },
  views: {
    tick_order: corruptFrames((_, states) => states.forEach((state) => (state.tick = 1))),
    view_agreement: corruptFrames((_, states) => states.forEach((state) => (state.x += 1 / 32))),
    position_error: corruptFrames((frame) => (frame.x += 1 / 64)),
    view_radius: corruptFrames((_, states) => states.forEach((state) => (state.x += 400))),
    coupled_group: corruptFrames(({ states }) => states.filter(({ links }) => links.length > 0).slice(0, 1).forEach((state) => (state.x += 1 / 32))),
    flicker: corruptSession(({ frames, character }) => frames.slice(1).forEach((frame, index) => index % 50 || frame.removedIds.push(character))),
    stale_object: corruptFrames((frame, states) => Object.assign(frame, { removedIds: [], states: frame.states.filter((state) => !states.includes(state)) })),
    absent_object: omitOtherObjects,
    deleted_object: (record) => ({ ...record,
      actions: [...record.actions, { name: "delete_row", values: { object: record.sessions[0].character }, sendTime: 0, resultTime: 0 }] }),
  },
  sessions: {
    result: corruptAction(() => true, (action) => (action.code = "unavailable")),
    input_wait: corruptAction(() => true, (action) => (action.resultTime += 10_000)),
    session_end: corruptSession((session) => (session.endReason = "expired")),
    privacy: corruptSession(({ secrets }) => secrets.push("server")),
    extra_event: corruptSession(({ events }) => events.push(events[0])),
    missing_event: corruptSession((session) => Object.assign(session, { events: session.events.slice(1), gapTimes: [] })),
  },
};
