BUILD_DIRECTORY ?= build
JOBS ?= $(shell nproc)

.PHONY: all configure dependencies demo test lint format clean

all: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target neurocut

configure:
	@test -f $(BUILD_DIRECTORY)/build.ninja || cmake -S . -B $(BUILD_DIRECTORY) -G Ninja

dependencies:
	scripts/install-dependencies

demo: dependencies
	$(MAKE) all
	scripts/demo $(BUILD_DIRECTORY)/bin/neurocut

test: dependencies
	$(MAKE) configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)
	scripts/run-tests $(BUILD_DIRECTORY)

lint:
	scripts/lint $(BUILD_DIRECTORY)

format:
	git ls-files -co --exclude-standard '*.cc' '*.h' | xargs clang-format-19 -i

clean:
	rm -rf $(BUILD_DIRECTORY)
