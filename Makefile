PREFIX ?= /usr/local
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo devel)
# Flags for `certkv cluster up`, such as UP_FLAGS='--port 8400 --storage-nodes 12'.
UP_FLAGS ?=
TEST_FLAGS ?=
# `make simulate` runs SEED_COUNT seeds from FIRST_SEED on, in JOB_COUNT processes.
FIRST_SEED ?= 1
SEED_COUNT ?= 1000
JOB_COUNT ?= $(shell getconf _NPROCESSORS_ONLN)
# By default, each core gets a package and each package a test per core. Many tests run a whole cluster under the race
# detector, and dozens of those in one process starve each other until their handshakes time out.
TEST_CONCURRENCY = -p $$((2 + $(JOB_COUNT) / 8)) -parallel 4

FAULT_TEST = go test -tags faulttest -count=1 -timeout 2h $(TEST_FLAGS)
GO_BUILD = CGO_ENABLED=0 go build -trimpath -ldflags '-X github.com/corvane/certkv/internal/cluster/release.version=$(VERSION)'
DIST_NAME = certkv-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)
DIST_DIRECTORY = dist
DIST_PATH = $(DIST_DIRECTORY)/$(DIST_NAME)
LINTER_VERSION = 2.15.0
LINTER = .tools/golangci-lint-$(LINTER_VERSION)
PEERS_MODULE = scripts/measure/peers

.PHONY: build install up down test test-peers test-typescript test-clients test-open-bugs test-correctness test-reproductions
.PHONY: test-planted-packages test-planted-scenarios test-upgrade fault-test test-all simulate lint lint-scripts generate dist clean

build:
	$(GO_BUILD) -o bin/certkv ./cmd/certkv

install: build
	install -d '$(DESTDIR)$(PREFIX)/bin'
	install -m 755 bin/certkv '$(DESTDIR)$(PREFIX)/bin/certkv'

up: build
	@bin/certkv cluster up --detach --edges 1 $(UP_FLAGS)
	@printf '\nor:\n\n  %s\n  %s\n  %s\n\n%s\n' "bin/certkv put greeting 'hello, world'" 'bin/certkv get greeting' 'bin/certkv status' \
		'`make down` stops the cluster and keeps its data.'

down:
	@test -x bin/certkv || $(MAKE) build
	bin/certkv cluster down

test:
	@scripts/require-command.sh "$$(go env CC)" gcc libc6-dev
	CGO_ENABLED=1 go test -race $(TEST_CONCURRENCY) $(TEST_FLAGS) ./...

test-peers:
	go test -C $(PEERS_MODULE) ./...

test-typescript: build
	@scripts/require-command.sh npm nodejs npm
	cd clients/typescript && npm ci --no-audit --no-fund && npm test
	clients/typescript/test/install-from-git.sh
	node --test internal/gateway/statuspage/page.test.mjs

test-clients: build
	test/clients/run.sh

test-open-bugs:
	test/reproductions/run.sh open $(TEST_FLAGS)

test-correctness:
	test/reproductions/run.sh correctness $(TEST_FLAGS)

test-reproductions:
	test/reproductions/run.sh all $(TEST_FLAGS)

# These start no cluster, so load cannot change their results.
test-planted-packages:
	$(FAULT_TEST) ./test/planted -skip TestScenariosCatchPlantedDefects

test-planted-scenarios:
	$(FAULT_TEST) ./test/planted -run TestScenariosCatchPlantedDefects

test-upgrade:
	$(FAULT_TEST) ./test/fault -run TestUpgradeFromThePreviousReleaseRolls

fault-test: build
	$(FAULT_TEST) ./test/...

test-all: lint lint-scripts test test-peers test-typescript test-clients simulate fault-test test-reproductions

simulate:
	go test -c -o bin/simulation.test ./internal/simulation
	seq $(FIRST_SEED) $$(($(FIRST_SEED) + $(SEED_COUNT) - 1)) | GOMAXPROCS=1 xargs -P $(JOB_COUNT) -I SEED \
		sh -c 'output=$$(bin/simulation.test -test.run TestSeeds -test.timeout 10m -fault-duration 1m -seed-count 1 -first-seed SEED 2>&1) || { echo "seed SEED: $$output"; exit 1; }'
	@echo '$(SEED_COUNT) seeds passed'

lint: $(LINTER)
	@unformatted=$$(gofmt -l $$(go list -f '{{.Dir}}' ./...)); test -z "$$unformatted" || { echo "not formatted by gofmt: $$unformatted"; exit 1; }
	go vet ./...
	$(LINTER) run ./...
	cd $(PEERS_MODULE) && '$(CURDIR)/$(LINTER)' run ./...

lint-scripts:
	scripts/lint-scripts.sh

$(LINTER):
	@mkdir -p .tools
	@if golangci-lint version --short 2>/dev/null | grep -qx 'v\?$(LINTER_VERSION)'; then \
		ln -sf "$$(command -v golangci-lint)" $@; \
	else \
		GOBIN='$(CURDIR)/.tools' go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$(LINTER_VERSION) && mv .tools/golangci-lint $@; \
	fi

generate:
	@scripts/require-command.sh protoc protobuf-compiler
	scripts/generate.sh

dist:
	rm -rf '$(DIST_PATH)'
	$(GO_BUILD) -o '$(DIST_PATH)/certkv' ./cmd/certkv
	cp -R --parents $(wildcard CHANGELOG.md LICENSE api docs deploy examples workloads clients/typescript/README.md) '$(DIST_PATH)/'
	cp scripts/archive-readme.md.in '$(DIST_PATH)/README.md'
	tar -C '$(DIST_DIRECTORY)' --owner=0 --group=0 -czf '$(DIST_PATH).tar.gz' '$(DIST_NAME)'
	rm -rf '$(DIST_PATH)'

clean:
	rm -rf bin dist .tools
