nimbara_add_tests(map nimbara_map nlohmann_json::nlohmann_json)
