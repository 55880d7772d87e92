BUILD_DIRECTORY ?= build
JOBS ?= $(shell nproc)

.PHONY: all everything configure dependencies demo test lint package format clean

all: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target neurocut

everything: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)

configure:
	@test -f $(BUILD_DIRECTORY)/build.ninja || cmake -S . -B $(BUILD_DIRECTORY) -G Ninja

dependencies:
	scripts/install-dependencies

demo: dependencies
	$(MAKE) all
	scripts/demo $(BUILD_DIRECTORY)/bin/neurocut

test: dependencies
	$(MAKE) everything
	scripts/run-tests $(BUILD_DIRECTORY)

lint:
	scripts/install-dependencies --lint
	$(MAKE) everything
	scripts/lint $(BUILD_DIRECTORY)

package: dependencies
	$(MAKE) all
	packaging/build-packages $(BUILD_DIRECTORY) dist

format:
	git ls-files -co --exclude-standard '*.cc' '*.h' | xargs clang-format-19 -i

clean:
	rm -rf $(BUILD_DIRECTORY)
