nimbara_add_library(history_service nimbara_log nimbara_monitoring nlohmann_json::nlohmann_json SQLite::SQLite3
                    OpenSSL::Crypto tomlplusplus::tomlplusplus CLI11::CLI11)
