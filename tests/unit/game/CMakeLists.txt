nimbara_add_tests(game nimbara_game)
