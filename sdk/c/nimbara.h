/* The C interface of the client, for game engines. docs/guides/c-client.md is the manual.
 *
 * No function blocks. One thread at a time may use a client. Lengths are in meters, and headings in
 * radians, counterclockwise from east. Strings are UTF-8, with U+FFFD for U+0000. Structured values
 * are the JSON mapping of the Protobuf messages, with the schema's field names. */
#ifndef NIMBARA_H
#define NIMBARA_H

/* NOLINTBEGIN: this header is C. */
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct nimbara_client nimbara_client;

typedef struct nimbara_pose {
  double x, y, z;
  double heading;
} nimbara_pose;

typedef struct nimbara_velocity {
  double x, y, z; /* In m/s of game time. */
} nimbara_velocity;

typedef struct nimbara_ray {
  double x, y, z;                               /* The eye or the muzzle. */
  double direction_x, direction_y, direction_z; /* Of any length but 0. */
} nimbara_ray;

typedef struct nimbara_posture {
  double pitch, roll; /* In radians. */
  uint8_t animation_state[16];
  size_t animation_byte_count;
} nimbara_posture;

typedef struct nimbara_object {
  uint64_t id;
  uint64_t tick;
  nimbara_pose pose; /* Saved, at `tick`. */
  uint32_t kind;     /* A Kind of game.proto. */
} nimbara_object;

typedef struct nimbara_player {
  uint64_t character;
  uint64_t last_move_sequence; /* Of the latest saved move. */
  nimbara_pose pose;           /* Exact. */
  int64_t balance;
  double clock_rate; /* Below 1 while the character's partition is overloaded. */
  uint32_t instance;
} nimbara_player;

/* The comments name the members of nimbara_event that are set. Ignore an unknown type. */
enum nimbara_event_type {
  NIMBARA_EVENT_LOGGED_IN = 1,      /* name: the gateway. */
  NIMBARA_EVENT_SWITCHED = 2,       /* name: the gateway. */
  NIMBARA_EVENT_SESSION_ENDED = 3,  /* name: the reason, such as "logged_out"; text: the detail. */
  NIMBARA_EVENT_OBJECT_REMOVED = 4, /* object. */
  /* The object is new to the view, or its public state is. object; text: its PublicState. */
  NIMBARA_EVENT_OBJECT_STATE = 5,
  NIMBARA_EVENT_PRIVATE_STATE = 6, /* text: {inventory, controller_state, is_inventory_complete}. */
  NIMBARA_EVENT_INSPECTION = 7, /* object: holder; text: {is_accessible, contents, is_complete}. */
  /* sequence; code: a ResultCode; object: the created one; text: the detail, a Value. */
  NIMBARA_EVENT_RESULT = 8,
  NIMBARA_EVENT_GAME = 9,      /* object: the actor; name; channel; text: the payload, a Value. */
  NIMBARA_EVENT_GAME_GAP = 10, /* Game events may have been lost. */
  NIMBARA_EVENT_WORLD = 11,    /* text: {definition, content}, at the login and on each change. */
  /* The server has not followed nimbara_report_pose. Move the body to the update's `player`. */
  NIMBARA_EVENT_CORRECTION = 12,
  /* text: all world fields, a Value.Table, at the login and on each change. */
  NIMBARA_EVENT_WORLD_FIELDS = 13,
  NIMBARA_EVENT_QUEUE = 20,        /* code: the position, from 1; sequence: the queue's length. */
  NIMBARA_EVENT_CHARACTERS = 21,   /* object: the created one; text: a CharacterList. */
  NIMBARA_EVENT_LOGIN_WAITING = 22 /* text: why the user's other session can't end yet. */
};

typedef struct nimbara_event {
  uint32_t type;
  uint32_t code;
  uint64_t sequence;
  uint64_t object;
  const char* name; /* Never NULL, as are the next two. */
  const char* channel;
  const char* text;
} nimbara_event;

/* What one nimbara_poll found. The arrays are valid until the next one. */
typedef struct nimbara_update {
  const nimbara_event* events;
  size_t event_count;
  const nimbara_object* objects; /* The whole view, in no order. */
  size_t object_count;
  nimbara_player player;
  const nimbara_velocity* velocities; /* One for each of `objects`. */
  int is_view_incomplete;             /* `objects` may lack some that are in range. */
} nimbara_update;

/* Set `size` to sizeof(nimbara_options), and the unused members to 0. */
typedef struct nimbara_options {
  size_t size;
  const char* const* gateways;
  size_t gateway_count;
  const char* token;
  /* Called inside nimbara_poll if `token` is NULL, and when a gateway rejects the token. While it
   * returns NULL, it is called again. The result is copied. */
  const char* (*get_token)(void* user_data);
  void* user_data;
  uint64_t character; /* 0 for the user's oldest one, which is created if there is none. */
  /* A CharacterRequest, such as {"create": {"name": "Ada"}}, to send instead of a login. */
  const char* character_request_json;
} nimbara_options;

enum nimbara_voice_mode {
  NIMBARA_VOICE_TALK = 0,
  NIMBARA_VOICE_WHISPER = 1,
  NIMBARA_VOICE_SHOUT = 2
};

/* 20 ms of a speaker's mono audio. */
typedef struct nimbara_voice_frame {
  uint64_t speaker;
  uint32_t sequence; /* Rises by 1 for each 20 ms, also during silence, and wraps around. */
  const uint8_t* opus;
  size_t opus_byte_count;
  const char* channel; /* The radio channel or the call; "" for a speaker who is heard directly. */
  double range;        /* How far the speaker's voice carries; 0 with a channel. */
} nimbara_voice_frame;

/* What the latest nimbara_poll found. The pointers are valid until the next one. */
typedef struct nimbara_voice_update {
  const nimbara_voice_frame* frames;
  size_t frame_count;
  const char* server;  /* The voice server that has admitted the player, or "". */
  const char* failure; /* Why the latest connection has ended, or "". */
  int is_muted;        /* By a script or by staff. */
} nimbara_voice_update;

/* Returns the cause of this thread's latest failure; valid until the next failure. */
const char* nimbara_get_last_error(void);

/* Starts a login. Each gateway is "ws[s]://HOST[:PORT][/PATH]". NULL on failure. */
nimbara_client* nimbara_create_client(const char* const* gateways, size_t gateway_count,
                                      const char* token);
nimbara_client* nimbara_create_client_with_options(const nimbara_options* options);
/* Closes the connections without a logout. Accepts NULL. */
void nimbara_destroy_client(nimbara_client* client);

/* Sends the queued inputs and reads what has arrived. Call it every frame, and at least every
 * 500 ms. NULL on failure. */
const nimbara_update* nimbara_poll(nimbara_client* client);

/* Each later move and pose report carries `posture`. Returns 0 on failure. */
int nimbara_set_posture(nimbara_client* client, const nimbara_posture* posture);
/* Writes the posture that `object` had when it was last in the near set. Returns 0 unless the
 * object is in view. */
int nimbara_get_posture(nimbara_client* client, uint64_t object, nimbara_posture* posture);

/* Writes the interpolated or extrapolated pose at which to draw `object` now, and unless `slot` is
 * NULL, the slot that the pose shows. Returns 0 unless the object is in view. */
int nimbara_get_displayed_pose(nimbara_client* client, uint64_t object, nimbara_pose* pose,
                               double* slot);

/* The next five return 0 on failure, also unless the client is logged in. */
/* Sets the velocity in m/s until the next move. Returns the move's sequence. */
uint64_t nimbara_send_move(nimbara_client* client, double x, double y, double z, double heading);
/* A move for a game with its own physics. Returns its sequence. */
uint64_t nimbara_report_pose(nimbara_client* client, const nimbara_pose* pose, uint32_t instance);
/* Takes an Action, such as {"target": "12", "toggle_door": {}}. Returns its sequence. */
uint64_t nimbara_send_action(nimbara_client* client, const char* action_json);
/* Follows the contents of a holder in range; 0 stops. */
int nimbara_inspect(nimbara_client* client, uint64_t holder);
/* Also cancels a login. Poll until NIMBARA_EVENT_SESSION_ENDED follows. */
int nimbara_logout(nimbara_client* client);

/* The next two return a sequence, or 0 like the previous five. */
/* Jumps on a level, with a copy of the latest move. */
uint64_t nimbara_send_jump(nimbara_client* client);
/* Attacks the nearest character or NPC that `ray` hits at its displayed pose, if any. */
uint64_t nimbara_shoot(nimbara_client* client, uint64_t weapon, const nimbara_ray* ray);

/* Connects a logged-in client to one of the voice servers, until its session ends. The client
 * learns of further servers, and changes to one by itself. Returns 0 on failure. */
int nimbara_start_voice(nimbara_client* client, const char* const* servers, size_t server_count);
/* The next three need nimbara_start_voice, and return NULL or 0 on failure. */
const nimbara_voice_update* nimbara_get_voice_update(nimbara_client* client);
/* Queues 20 ms of mono Opus for the next nimbara_poll. `sequence` is the capture time divided by
 * 20 ms, `mode` is a nimbara_voice_mode, and `radio_channel` may be NULL. It fails while no server
 * is connected. */
int nimbara_send_voice_frame(nimbara_client* client, const uint8_t* opus, size_t opus_byte_count,
                             uint32_t sequence, uint32_t mode, const char* radio_channel);
/* Replaces the characters that the player does not hear; at most 256. */
int nimbara_set_ignored_speakers(nimbara_client* client, const uint64_t* characters, size_t count);

#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif
