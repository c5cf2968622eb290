nimbara_add_tests(http nimbara_http)
