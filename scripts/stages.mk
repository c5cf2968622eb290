# The job graph of `make test`, `make lint` and `make fuzz`. The Makefile runs it with unlimited jobs;
# with_job_slot.sh limits the compilers of all stages together.
#
#   1. The fast linters and the builds.
#   2. The tests with a time limit, with the machine to themselves.
#   3. The other tests that depend on the wall clock. The remaining stages use only the CPU time that
#      these leave: the deterministic tests, the fuzzers and clang-tidy.

has_goal = $(filter $1,$(MAKECMDGOALS))
stage = @scripts/run_stage.sh $(STAGE_DIRECTORY) $@
LOW_PRIORITY ?= $(if $(call has_goal,test),chrt --idle 0)
# Usage: $(call build,PRESET,TARGETS)
build = sh -c 'cmake --preset $1 --log-level=WARNING > /dev/null && \
  cmake --build build/$1 --parallel $(JOBS) --target $2 -- -k 0'

empty :=
space := $(empty) $(empty)
comma := ,
get_selectors = $(or $(TESTS_$1),$(TESTS))
# A selector with a slash is a path of reproductions.
get_targets = $(or $(foreach selector,$(call get_selectors,$1),$(if $(findstring /,$(selector)),reproductions,$(selector))_tests),all)
# The arguments of run_tests.js for the presets that have been built.
selections = $(foreach preset,$(PRESET),$(if $(shell ls $(STAGE_DIRECTORY) | grep -Fx build-$(preset).passed), \
  $(preset):$(subst $(space),$(comma),$(strip $(call get_selectors,$(preset))))))

builds := $(if $(call has_goal,test),$(PRESET:%=build-%))
fast_linters := $(if $(call has_goal,lint),lint-format lint-includes lint-shell lint-typescript lint-headers)
fuzz_client := $(if $(call has_goal,fuzz),build-fuzz-client)
timing_tests := $(if $(call has_goal,test),test-timing)

.PHONY: test lint fuzz $(builds) $(fast_linters) test-timing test-system test-deterministic lint-tidy build-fuzz-client build-fuzz run-fuzz

test: test-timing test-system test-deterministic
lint: $(fast_linters) lint-tidy
fuzz: run-fuzz

$(builds): build-%:
	$(stage) $(call build,$*,$(call get_targets,$*))

lint-format lint-includes lint-shell lint-typescript: lint-%:
	$(stage) scripts/lint.sh $*

# The generated headers that clang-tidy reads.
lint-headers:
	$(stage) $(call build,lint,nimbara_schemas nimbara_c_schemas nimbara_web_assets)

# The builds and two of the linters rewrite the TypeScript client, which the tests import.
test-timing: $(builds) $(fast_linters) $(fuzz_client)
	$(stage) node scripts/run_tests.js $(STAGE_DIRECTORY)/$@ timing $(JOBS) $(selections)

test-system: test-timing
	$(stage) node scripts/run_tests.js $(STAGE_DIRECTORY)/$@ system $(JOBS) $(selections)

test-deterministic: test-timing
	$(stage) $(LOW_PRIORITY) node scripts/run_tests.js $(STAGE_DIRECTORY)/$@ deterministic $(JOBS) $(selections)

lint-tidy: lint-headers $(timing_tests)
	$(stage) $(LOW_PRIORITY) scripts/lint.sh tidy $(JOBS) $(TIDY_FILES)

# The rest of that build runs beside the tests, so it must not rewrite the client.
build-fuzz-client:
	$(stage) $(call build,fuzz,nimbara_typescript)

build-fuzz: build-fuzz-client $(timing_tests)
	$(stage) $(LOW_PRIORITY) $(call build,fuzz,nimbara_fuzzer)

run-fuzz: build-fuzz
	$(stage) $(LOW_PRIORITY) sh -c 'ls $(STAGE_DIRECTORY)/build-fuzz.passed > /dev/null && \
	  scripts/fuzz.sh build/fuzz $(JOBS) $(FUZZ_SECONDS) $(FUZZ_TARGETS)'
