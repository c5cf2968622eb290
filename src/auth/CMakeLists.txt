nimbara_add_library(auth nimbara_net nimbara_protocol OpenSSL::Crypto nlohmann_json::nlohmann_json)
