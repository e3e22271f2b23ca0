# The last release tag; without one, the commit's time and hash, which sort in order.
VERSION ?= $(shell git describe --tags --match 'v[0-9]*' --dirty 2>/dev/null || \
	TZ=UTC git log -1 --date=format-local:%Y%m%d%H%M --format=v0.4.0~%cd.%h 2>/dev/null || echo v0.4.0~dev)
LDFLAGS := -X cleave/internal/serve.Version=$(VERSION)

# Most tests start a cluster, which keeps about two cores busy. PACKAGES times PARALLEL of them run at once.
CORES    := $(shell nproc)
PACKAGES ?= $(shell echo $$(( ($(CORES) + 7) / 8 )))
PARALLEL ?= $(shell echo $$(( $(CORES) < 8 ? 2 : 4 )))
# These packages check the 2 s promise under load, so each has the machine to itself.
TIMED          := cleave/examples/shop/judge cleave/test/e2e
TIMED_PARALLEL ?= $(shell echo $$(( $(CORES) < 8 ? 1 : $(CORES) < 16 ? 2 : 4 )))

# A script of test/finds mostly waits for its cluster.
FINDS          := cleave/test/finds
FINDS_PARALLEL ?= $(shell echo $$(( ($(CORES) * 3 + 7) / 8 )))

# The packages whose tests start no cluster run under the race detector, and so does one sale through a cluster.
# node starts whole stores, and replicate is slow enough without it.
CLUSTERED = $(TIMED) cleave/internal/node cleave/internal/move/replicate $(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | \
	awk '/testkit.clustertest|ops.dev/ {print $$1}')
# These take longest, so they start first.
LONGEST := $(addprefix cleave/,internal/router internal/move/mover internal/cross/foreignkey test/differential internal/move/replicate test/upgrade internal/node test/checkouts)
RACED_SALE := TestHotRowSellsOutExactly

# Runs a command with PostgreSQL's programs at hand, installing them if need be.
WITH_POSTGRES := scripts/with-postgres

.PHONY: build race test finds clients lint demo bench chaos dist clean

build:
	go build -ldflags '$(LDFLAGS)' -o bin/ ./cmd/...

race:
	$(WITH_POSTGRES) go test -race -p $$((2 * $(PACKAGES))) -parallel $(PARALLEL) -timeout 30m $(TESTFLAGS) $(filter-out $(CLUSTERED),$(shell go list ./...))
	go test -race ./internal/router -list '^$(RACED_SALE)$$' | grep $(RACED_SALE)
	$(WITH_POSTGRES) go test -race $(TESTFLAGS) ./internal/router -run '^$(RACED_SALE)$$'

test: race
	$(WITH_POSTGRES) go test -p $(PACKAGES) -parallel $(PARALLEL) -timeout 1h $(TESTFLAGS) $(LONGEST) $(filter-out $(TIMED) $(FINDS) $(LONGEST),$(sort $(CLUSTERED)))
	$(WITH_POSTGRES) go test -p 1 -parallel $(TIMED_PARALLEL) -timeout 30m $(TESTFLAGS) $(TIMED)
	$(MAKE) finds

finds:
	scripts/install-test-tools python3-psycopg python3-yaml iproute2 nftables procps faketime
	$(WITH_POSTGRES) go test -count 1 -parallel $(FINDS_PARALLEL) -timeout 3h $(TESTFLAGS) $(FINDS) -skip TestWaits
	$(WITH_POSTGRES) go test -count 1 -parallel $(TIMED_PARALLEL) -timeout 1h $(TESTFLAGS) $(FINDS) -run TestWaits

clients:
	scripts/install-clients
	PATH="$(CURDIR)/bin:$$PATH" $(WITH_POSTGRES) go test ./test/clients -v -count 1 -parallel 2 -timeout 30m -all

lint:
	go vet ./...
	go tool -modfile=tools/go.mod golangci-lint run ./...
	scripts/install-test-tools pyflakes3
	pyflakes3 test/finds

demo bench chaos: build
	$(WITH_POSTGRES) bin/shop $@ $(ARGS)

dist: build
	scripts/dist '$(VERSION)'

clean:
	rm -rf bin dist
