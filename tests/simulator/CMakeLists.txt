nimbara_add_tests(simulator nimbara_test_support nimbara_log nimbara_simulation nimbara_gateway
                  nimbara_backup nimbara_bench_bots nimbara_checker nimbara_export nimbara_import
                  nimbara_launcher nimbara_voice nimbara_world)
