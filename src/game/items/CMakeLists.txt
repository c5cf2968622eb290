nimbara_add_library(game_items nimbara_core nimbara_game_transaction nimbara_protocol
  OpenSSL::Crypto)
