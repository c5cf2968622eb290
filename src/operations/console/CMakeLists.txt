nimbara_add_library(console nimbara_history_service nimbara_client nimbara_game nimbara_auth
                    nimbara_map)
