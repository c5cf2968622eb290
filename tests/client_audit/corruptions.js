// For each check, a function that returns a copy of the record with a violation of that check.
import { CENTER_M } from "./world.js";

const corruptAction = (isSelected, changeAction) => (record) => {
  const index = record.actions.findLastIndex((action) => action.code === "ok" && isSelected(action));
  const action = structuredClone(record.actions[index]);
  changeAction(action);
  return { ...record, actions: record.actions.with(index, action) };
};

const corruptPage = (changeRows) => corruptAction(
  ({ name, values, detail }) => name === "read_page" && values.query.index === "by_token" && detail.page.rows.length > 3,
  ({ detail }) => changeRows(detail.page.rows));

// By default, the session is that of a player who drives a vehicle.
const corruptSession = (changeSession, findIndex = () => 1) => (record) => {
  const index = findIndex(record.sessions);
  const session = structuredClone(record.sessions[index]);
  changeSession(session);
  return { ...record, sessions: record.sessions.with(index, session) };
};

const corruptArenaFrames = (changeFrame) => corruptSession(
  ({ frames }) => frames.slice(-100).forEach(changeFrame), (sessions) => sessions.findIndex(({ room }) => room === 2));

const corruptNotices = (changeFrame) => (record) => ({ ...record, sessions: record.sessions.map((session) => ({ ...session,
  frames: session.frames.map((frame) => (frame.isNotice ? changeFrame(frame) : frame)) })) });

const addAction = (frame) => ({ ...frame, states: frame.states.map((state) => ({ ...state, lastActionSequence: state.lastActionSequence + 1 })) });

// `changeValue` gets a copy of the record's member `name`.
const corruptMember = (name, changeValue) => (record) => {
  const value = structuredClone(record[name]);
  changeValue(value, record);
  return { ...record, [name]: value };
};

// `changeValue` gets a copy of the last city's member `name`.
const corruptCity = (name, changeValue) => (record) =>
  ({ ...record, cities: record.cities.with(-1, corruptMember(name, (value) => changeValue(value, record))(record.cities.at(-1))) });

const findAttack = ({ actions }, isSelected) => actions.find(({ name, code, values }) => name === "attack" && code === "ok" && isSelected(values)).values;

// The last three visits are the waiting logins of the queue's scenario.
const swapAdmissions = (firstIndex, secondIndex) => corruptMember("visits", (visits) => {
  const [first, second] = [visits.at(firstIndex), visits.at(secondIndex)];
  for (const name of ["readyTime", "endTime"]) [first[name], second[name]] = [second[name], first[name]];
});

const findErasedSubject = (subjects) => subjects.find(({ requestTime, queryTime }) => requestTime < queryTime);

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
    stale_row: corruptAction(({ name, detail }) => name === "update_row" && detail.page?.rows.length > 1, (action) => {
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
    incomplete_welcome: corruptSession(({ frames, character }) => frames.slice(1).forEach((frame, index) => {
      if (index % 50 === 0) Object.assign(frame, { hasWelcome: true, isIncomplete: false, removedIds: [...frame.removedIds, character] });
    })),
    stale_object: corruptFrames((frame, states) => Object.assign(frame, { removedIds: [], states: frame.states.filter((state) => !states.includes(state)) })),
    absent_object: omitOtherObjects,
    deleted_object: (record) => ({ ...record,
      actions: [...record.actions, { name: "delete_row", values: { object: record.sessions[0].character }, sendTime: 0, resultTime: 0 }] }),
  },
  sessions: {
    result: corruptAction(() => true, (action) => (action.code = "unavailable")),
    unjustified_refusal: corruptAction(() => true, (action) => Object.assign(action, { code: "rate_limited", resultTime: action.sendTime + 2000 })),
    input_wait: corruptAction(() => true, (action) => (action.resultTime += 10_000)),
    session_end: corruptSession((session) => (session.endReason = "expired")),
    privacy: corruptSession(({ secrets }) => secrets.push("server")),
    extra_event: corruptSession(({ events }) => events.push(events[0])),
    missing_event: corruptSession((session) => Object.assign(session, { events: session.events.slice(1), gapTimes: [] })),
  },
  savedStates: {
    unsaved_state: corruptSession(({ frames }) => frames.splice(-20, 20, ...frames.slice(-20).map(addAction))),
    unsaved_notice: corruptNotices(addAction),
    notice_order: corruptNotices((frame) => ({ ...frame, slot: frame.slot - 1 })),
    restored_object: corruptCity("restore", ({ restored }) => ++[...restored.objects.values()].at(-1).balance),
    restored_message: corruptCity("restore", ({ former }) => former.messages.set("1", { target: "2", amount: 3, heldItems: [] })),
    restored_route: corruptCity("restore", ({ restored }) => ([...restored.objects.values()].find(({ holder }) => holder === "0").shard = 99)),
    restored_counter: corruptCity("restore", ({ restored }) => (restored.shards[0].lastCounter = 0)),
    restored_slot: corruptCity("restore", ({ restored }) => restored.playerSlots.pop()),
  },
  queue: {
    login_failure: corruptMember("visits", (visits) => (visits[0].error = "expired")),
    player_limit: corruptMember("visits", (visits) => (visits.at(-3).endTime = Infinity)),
    queue_order: swapAdmissions(-3, -2),
    queue_priority: swapAdmissions(-3, -1),
  },
  levels: {
    wall: corruptArenaFrames((frame) => (frame.x = CENTER_M + 16.6)),
    floor: corruptArenaFrames((frame) => (frame.z = 2.75)),
    height: corruptArenaFrames((frame) => (frame.z = 4.9)),
    hover: corruptArenaFrames((frame, index) => Object.assign(frame, { z: 4, tick: index, isNotice: false })),
  },
  combat: {
    extra_hit: corruptCity("export", ({ hits }) => hits.push(hits[0])),
    obstructed_hit: corruptCity("export", ({ hits }, record) => hits.push(findAttack(record, ({ isObstructed }) => isObstructed))),
    lost_hit: corruptCity("export", (exported, record) => {
      const { weapon } = findAttack(record, ({ isAimed, isObstructed }) => !isAimed && !isObstructed);
      exported.hits = exported.hits.filter((hit) => hit.weapon !== weapon);
    }),
    damage: corruptCity("export", ({ hits }) => hits.forEach((hit) => --hit.health)),
  },
  imports: {
    extra_import: corruptCity("export", ({ cars }) => cars.push(cars[0])),
    missing_import: corruptCity("export", ({ entries }) => entries.pop()),
    import_query: corruptMember("imports", ([entry]) => ++entry.queriedCount),
    total: corruptCity("export", ({ totals }) => ++totals[0].cash),
  },
  erasures: {
    personal_data: corruptCity("export", ({ marks }, { subjects }) => marks.push(`${findErasedSubject(subjects).mark}item`)),
    personal_index: corruptMember("subjects", (subjects) => ++findErasedSubject(subjects).profileCount),
    erased_session: corruptMember("subjects", (subjects) => (findErasedSubject(subjects).staysOnline = true)),
    excess_erasure: corruptCity("export", (exported) => (exported.marks = exported.marks.filter((mark) => !mark.endsWith("prop")))),
  },
};
