# make run     builds and starts a local cluster with bots; its world stays in run/
# make build   installs missing Debian packages and builds build/release/nimbara
# make check   builds and runs the in-process tests, with few simulator seeds
# make test    builds and runs all tests; PRESET=asan, tsan or planted selects another build,
#              and TESTS="raft log" only those directories of tests/
# make sdk     installs the C and C++ clients and the npm tarball under PREFIX (build/sdk)
# make fuzz    runs each fuzzer briefly; FUZZ_SECONDS=600 runs longer, FUZZ_TARGETS=raft only some
# make lint    runs clang-format, clang-tidy, tsc, ESLint and ShellCheck
# make package writes a .deb and a tarball to build/package
# make compare installs Colyseus and Valkey, and measures them side by side with this project

PRESET ?= release
PREFIX ?= build/sdk
BOTS ?= 300
FUZZ_SECONDS ?= 0
# One job per core, and at most one per 1.5 GiB of memory.
JOBS ?= $(shell scripts/count_jobs.sh)

build_directory := build/$(PRESET)
nimbara := $(build_directory)/nimbara
ctest = scripts/run_ctest.sh $(build_directory) \
  $(if $(TESTS),--label-regex "^($$(echo $(TESTS) | tr ' ' '|'))$$")

.PHONY: build run sdk check test fuzz lint package compare configure clean
.NOTPARALLEL:

build: configure
	cmake --build $(build_directory) --parallel $(JOBS) --target nimbara

run: build
	test -e run/cluster.toml || $(nimbara) init run --demo
	exec $(nimbara) up run --bots $(BOTS)

sdk: configure
	cmake --build $(build_directory) --parallel $(JOBS) --target nimbara_c nimbara_typescript
	cmake --install $(build_directory) --component sdk --prefix "$(PREFIX)"
	npm pack --silent --workspaces --pack-destination "$(PREFIX)"

# No test has a lower default seed count, so this runs a subset of `make test`.
check: TESTS = simulator $(patsubst tests/unit/%/CMakeLists.txt,%,$(wildcard tests/unit/*/CMakeLists.txt))
check: configure
	cmake --build $(build_directory) --parallel $(JOBS) --target $(TESTS:%=%_tests)
	NIMBARA_SEED_COUNT=6 $(ctest) --parallel $(JOBS) --no-tests=error

# Tests with a time limit have the label "timing". They run before the others, with six cores each.
# The reproductions wait for half of their time, so each gets one core instead of two.
test: configure
	cmake --build $(build_directory) --parallel $(JOBS) --target $(or $(TESTS:%=%_tests),all)
	$(ctest) --parallel $$(( ($(JOBS) + 2) / 3 )) --label-regex '^timing$$' --no-tests=ignore
	$(ctest) --parallel $$(( ($(JOBS) + 1) / 2 )) --label-exclude '^(timing|reproductions)$$' --fixture-exclude-setup . \
	  --no-tests=$(if $(filter reproductions,$(TESTS)),ignore,error)
	$(ctest) --parallel $(JOBS) --label-regex '^reproductions$$' --label-exclude '^timing$$' \
	  --no-tests=$(if $(filter reproductions,$(TESTS)),error,ignore)

fuzz:
	@scripts/install_packages.sh clang-22 libclang-rt-22-dev llvm-22
	$(MAKE) --no-print-directory configure PRESET=fuzz
	cmake --build build/fuzz --parallel $(JOBS) --target nimbara_fuzzer
	scripts/fuzz.sh build/fuzz $(JOBS) $(FUZZ_SECONDS) $(FUZZ_TARGETS)

lint: configure
	cmake --build $(build_directory) --parallel $(JOBS) --target nimbara_protocol nimbara_c_schemas nimbara_web_assets
	scripts/lint.sh $(build_directory) $(JOBS)

package: build
	packaging/build_packages.sh $(nimbara) build/package

compare: configure
	cmake --build $(build_directory) --parallel $(JOBS) --target nimbara log_benchmark
	bench/peers/compare.sh $(build_directory)

configure:
	@scripts/install_packages.sh $$(cat packages.txt)
	@scripts/install_node_modules.sh .
	cmake --preset $(PRESET) --log-level=WARNING > /dev/null

clean:
	rm -rf build node_modules bench/peers/node_modules tests/audit/node_modules \
	  sdk/typescript/node_modules sdk/typescript/dist sdk/typescript/src/generated
