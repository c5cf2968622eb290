# make run     builds and starts a local cluster with bots; its world stays in run/
# make build   installs missing Debian packages and builds build/release/nimbara
# make check   builds and runs the in-process tests, with few simulator seeds
# make test    builds and runs all tests; PRESET="release asan tsan planted" selects the builds,
#              TESTS="raft log" only those directories of tests/, and TESTS_tsan those of one build
# make affected runs the linters and the quick tests for what differs from BASE (main)
# make failure-rates prints how often each test has failed on this machine
# make sdk     installs the C and C++ clients and the npm tarball under PREFIX (build/sdk)
# make fuzz    runs each fuzzer briefly; FUZZ_SECONDS=600 runs longer, FUZZ_TARGETS=raft only some
# make lint    runs clang-format, clang-tidy, tsc, ESLint and ShellCheck; TIDY_FILES limits clang-tidy
# make package writes a .deb and a tarball to build/package
# make compare installs Colyseus and Valkey, and measures them side by side with this project

PRESET ?= release
PREFIX ?= build/sdk
BASE ?= main
BOTS ?= 300
FUZZ_SECONDS ?= 0
TIDY_FILES ?= all
# One job per core, and at most one per 1.5 GiB of memory.
JOBS ?= $(shell scripts/count_jobs.sh)

build_directory := build/$(PRESET)
nimbara := $(build_directory)/nimbara
stage_goals := $(filter test lint fuzz,$(MAKECMDGOALS))

export PRESET FUZZ_SECONDS TIDY_FILES
export JOBS := $(JOBS)
export STAGE_DIRECTORY := build/stages
export CCACHE_PREFIX ?= $(CURDIR)/scripts/compile_in_job_slot.sh

.PHONY: build run sdk check affected test fuzz lint stages failure-rates package compare install configure clean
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

# The goals that are given together, as in `make test lint fuzz`, run as one graph.
test lint fuzz: stages
	@:

stages: install
	@$(if $(filter lint,$(stage_goals)),scripts/install_packages.sh clang-format clang-tidy-22 clang-tools-22 shellcheck)
	@$(if $(filter fuzz,$(stage_goals)),scripts/install_packages.sh clang-22 libclang-rt-22-dev llvm-22)
	@rm -rf $(STAGE_DIRECTORY) && mkdir -p $(STAGE_DIRECTORY)
	@$(MAKE) --no-print-directory --file scripts/stages.mk --jobs $(stage_goals)
	@node scripts/summarize_stages.js $(STAGE_DIRECTORY)

# No test has a lower default seed count, so this runs a subset of `make test`.
check:
	@NIMBARA_SEED_COUNT=6 $(MAKE) --no-print-directory test LOW_PRIORITY=nice \
	  TESTS="simulator $(patsubst tests/unit/%/CMakeLists.txt,%,$(wildcard tests/unit/*/CMakeLists.txt))"

affected: install
	@set -e; base=$$(git merge-base $(BASE) HEAD); \
	files=$$(git diff --name-only --no-renames $$base && git ls-files --others --exclude-standard); \
	tests=$$(node scripts/list_affected_tests.js $$files); \
	tidy_files=$$(for file in $$files; do ls $${file%.h}.cpp $$file 2> /dev/null | grep '\.cpp$$' || true; done | sort -u); \
	echo "Affected tests: $${tests:-none}"; \
	NIMBARA_SEED_COUNT=4 $(MAKE) --no-print-directory lint $${tests:+test} LOW_PRIORITY=nice TESTS="$$tests" TIDY_FILES="$$(echo $$tidy_files)"

failure-rates:
	@node scripts/print_failure_rates.js

package: build
	packaging/build_packages.sh $(nimbara) build/package

compare: configure
	cmake --build $(build_directory) --parallel $(JOBS) --target nimbara log_benchmark
	bench/peers/compare.sh $(build_directory)

install:
	@scripts/install_packages.sh $$(cat packages.txt)
	@scripts/install_node_modules.sh .

configure: install
	cmake --preset $(PRESET) --log-level=WARNING > /dev/null

clean:
	rm -rf build node_modules bench/peers/node_modules tests/audit/node_modules \
	  sdk/typescript/node_modules sdk/typescript/dist sdk/typescript/src/generated
