nimbara_add_library(log RECURSIVE nimbara_authority nimbara_coordinator nimbara_raft nimbara_storage
                    nlohmann_json::nlohmann_json)
