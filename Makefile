GOLANGCI_LINT := bin/golangci-lint
# Not node_modules/.bin/forge: that launcher exits with status 0 when forge fails.
FORGE = $(CURDIR)/node_modules/@foundry-rs/forge-$(shell go env GOHOSTOS)-$(shell go env GOHOSTARCH)/bin/forge
VERSION = $(shell sed -n 's/^const Version = "\(.*\)"/\1/p' internal/node/node.go)
DIST_NAME = pinchain-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)

.PHONY: build demo dist dist-files docs test test-long test-consensus test-experiments test-networks lint experiments contracts lint-contracts lint-js test-contracts test-clients test-dashboard test-alerts sdk test-sdk portal test-portal

# With this flag blst selects its instructions at run time. Without it, the programs need a processor with ADX.
build dist: export CGO_CFLAGS := $(shell go env CGO_CFLAGS) -D__BLST_PORTABLE__

build:
	go build -o bin/ ./cmd/...

demo: build
	bin/pinchain demo

# validator.pgo is a CPU profile of a validator under scenarios/mission.toml. A WINDOW.pprof of pinbench can replace it.
# It saves 1 to 3% of CPU time and recompiles every dependency, so only releases use it. See journal/decisions/voter-cpu.md.
dist:
	rm -rf dist/$(DIST_NAME)
	go build -pgo=cmd/pinchain/validator.pgo -trimpath -ldflags=-w -o dist/$(DIST_NAME)/bin/ ./cmd/...
	tools/notices.sh > dist/$(DIST_NAME)/THIRD_PARTY_NOTICES
	$(MAKE) dist-files DIST_DIRECTORY=dist/$(DIST_NAME)
	tar -C dist --owner=0 --group=0 -czf dist/$(DIST_NAME).tar.gz $(DIST_NAME)
	rm -r dist/$(DIST_NAME)

# The tutorial's test runs among these files.
dist-files: sdk
	cp -R --parents README.md CHANGELOG.md docs journal deploy scenarios contracts/package.json contracts/src sdk/package.json sdk/dist -t "$(DIST_DIRECTORY)"

# Regenerates the reference pages of the commands and the configuration, and checks every link. `make test` fails if a page is outdated.
docs:
	PINCHAIN_UPDATE_REFERENCE=1 go test -count 1 -run '^TestReference' ./cmd/...
	go test -count 1 ./test/docs

test:
	go test -race -timeout 30m $$(go list ./... | grep -v /test/)
	go test -count 1 -timeout 30m ./internal/node/execution/state $$(go list ./test/... | grep -vE '/(consensus|e2e|scenario)$$')

test-long:
	$(MAKE) test-consensus test-experiments
	$(MAKE) test-networks

test-consensus:
	go test -count 1 -timeout 40m ./test/consensus

test-experiments:
	go test -C experiments -timeout 30m ./...

# These tests put whole networks under load, so nothing else may run beside them. Package corepool limits their parallelism.
test-networks:
	go test -count 1 -timeout 50m -p 1 -parallel 200 ./test/e2e ./test/scenario

lint: $(GOLANGCI_LINT)
	go vet ./...
	$(GOLANGCI_LINT) run ./...
	go mod tidy -diff
	cd experiments && go vet ./... && ../$(GOLANGCI_LINT) run ./... && go mod tidy -diff

# Designs that lost are in a module of their own, so that the node does not depend on them.
experiments:
	go build -C experiments -o ../bin/ ./...

# The targets that depend on node_modules need Node.js 20.
contracts: node_modules
	go generate ./contracts

# `npm pack ./sdk` then makes the package.
sdk: node_modules
	rm -rf sdk/dist
	node_modules/.bin/tsc -p sdk/tsconfig.build.json

test-sdk: node_modules
	node --import tsx --test --test-reporter=spec sdk/test/*.test.ts

# The bundle is committed. Rebuild it after a change of internal/portal/web, the SDK, the lending contracts' ABI or a package.
portal: node_modules
	node tools/bundle-portal.js

# Also needs Chromium.
test-portal: build node_modules
	node --import tsx --test --test-timeout=900000 --test-reporter=spec internal/portal/browser/*.test.ts

lint-contracts: node_modules
	npm run lint-contracts

lint-js: node_modules
	npm run lint

# Also needs Chromium.
test-dashboard: build node_modules
	node --test --test-reporter=spec internal/node/dashboard/browser/*.test.js

test-alerts:
	promtool test rules deploy/*alerts_test.yml

test-contracts: node_modules
	cd contracts && "$(FORGE)" test

# Each test file starts a devnet.
test-clients: build node_modules
	node --import tsx --test --test-concurrency=1 --test-timeout=900000 --test-reporter=spec test/clients/*.test.ts

node_modules: package-lock.json
	npm ci --no-audit --no-fund
	touch $@

$(GOLANGCI_LINT): tools/go.mod
	go build -C tools -o ../$@ github.com/golangci/golangci-lint/v2/cmd/golangci-lint
