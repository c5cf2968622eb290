nimbara_add_library(import nimbara_authority nimbara_world nlohmann_json::nlohmann_json ${CSV_LIBRARY})
