#include "client_state.h"

namespace nimbara {

const char* get_reason_name(SessionEndReason reason) {
  switch (reason) {
    case SessionEndReason::logged_out:
      return "logged_out";
    case SessionEndReason::aborted:
      return "aborted";
    case SessionEndReason::replaced:
      return "replaced";
    case SessionEndReason::expired:
      return "expired";
    case SessionEndReason::token_rejected:
      return "token_rejected";
    case SessionEndReason::protocol_error:
      return "protocol_error";
    case SessionEndReason::kicked:
      return "kicked";
    case SessionEndReason::banned:
      return "banned";
    case SessionEndReason::not_allowlisted:
      return "not_allowlisted";
    case SessionEndReason::refused:
      return "refused";
    case SessionEndReason::none:
      break;
  }
  return "none";
}

}  // namespace nimbara
