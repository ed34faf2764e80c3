package rpc

import (
	"context"
	"encoding/json"
	"sync"

	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/semaphore"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/rpc/fairshare"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/protocol"
)

// errFilterNotFound has go-ethereum's code and text, on which clients install a new filter.
var errFilterNotFound = newError(codeRefused, "filter not found")

// NewBlockFilter implements eth_newBlockFilter.
func (api ethAPI) NewBlockFilter(ctx context.Context) (json.RawMessage, error) {
	return api.server.installFilter(ctx, &pollingFilter{cursor: cursor{listChanges: listBlockHash}})
}

func listBlockHash(chain snapshot, height protocol.Height) ([]any, error) {
	header, err := chain.executed.GetHeader(height)
	if err != nil {
		return nil, err
	}
	return []any{header.Hash()}, nil
}

// NewFilter implements eth_newFilter.
func (api ethAPI) NewFilter(ctx context.Context, arguments filterArguments) (json.RawMessage, error) {
	logCursor, err := newLogCursor(arguments)
	if err != nil {
		return nil, err
	}
	return api.server.installFilter(ctx, &pollingFilter{cursor: logCursor, logArguments: &arguments})
}

func (s *Server) installFilter(ctx context.Context, filter *pollingFilter) (json.RawMessage, error) {
	return s.serveLookup(ctx, func(chain snapshot) (any, error) {
		if err := filter.cursor.skipExistingBlocks(chain); err != nil {
			return nil, err
		}
		return s.filters.addFilter(jsonrpc.GetClient(ctx), filter)
	})
}

// GetFilterChanges implements eth_getFilterChanges.
func (api ethAPI) GetFilterChanges(ctx context.Context, id ethrpc.ID) (json.RawMessage, error) {
	filter := api.server.filters.renewFilter(id)
	if filter == nil {
		return nil, errFilterNotFound
	}
	return api.server.admitRead(ctx, func(ctx context.Context) (any, error) {
		if err := api.server.confirmLatest(ctx); err != nil {
			return nil, err
		}
		// A second poll of the same filter must not hold a worker while it waits.
		if err := filter.cursorLock.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer filter.cursorLock.Release(1)
		return api.server.readChain(ctx, false, func(ctx context.Context, chain snapshot) (any, error) {
			return filter.cursor.readChanges(ctx, chain, maxFilterChangesBytes-jsonrpc.CountReplyBytes(ctx))
		})
	})
}

// GetFilterLogs implements eth_getFilterLogs.
func (api ethAPI) GetFilterLogs(ctx context.Context, id ethrpc.ID) (json.RawMessage, error) {
	filter := api.server.filters.renewFilter(id)
	if filter == nil || filter.logArguments == nil {
		return nil, errFilterNotFound
	}
	return api.GetLogs(ctx, *filter.logArguments)
}

// UninstallFilter implements eth_uninstallFilter.
func (api ethAPI) UninstallFilter(id ethrpc.ID) bool { return api.server.filters.removeFilter(id) }

type pollingFilter struct {
	// logArguments is nil in a block filter.
	logArguments *filterArguments
	lease        *fairshare.Lease

	cursorLock *semaphore.Weighted
	cursor     cursor
}

// filterTable holds the polling filters of all clients. It is safe for concurrent use.
type filterTable struct {
	quota *fairshare.Quota
	// filterByID maps each ethrpc.ID to its *pollingFilter.
	filterByID sync.Map
}

func newFilterTable() *filterTable {
	return &filterTable{quota: fairshare.NewQuota(maxFilters, filterTimeout)}
}

// addFilter removes other filters only from a full table, because an idle filter costs no work.
func (t *filterTable) addFilter(client *fairshare.Client, filter *pollingFilter) (ethrpc.ID, error) {
	id := ethrpc.NewID()
	filter.cursorLock, filter.lease = semaphore.NewWeighted(1), t.quota.NewLease(client, func() { t.removeFilter(id) })
	t.filterByID.Store(id, filter)
	if !filter.lease.Resize(filter.logArguments.computeWeight()) {
		t.removeFilter(id)
		return "", newError(pinapi.CodeOverloaded, "node is overloaded: %d filters are installed", maxFilters)
	}
	filter.lease.SetIdle(true)
	return id, nil
}

// renewFilter restarts the timeout of a filter and returns it, or returns nil if id is unknown.
func (t *filterTable) renewFilter(id ethrpc.ID) *pollingFilter {
	value, found := t.filterByID.Load(id)
	if !found {
		return nil
	}
	filter := value.(*pollingFilter)
	filter.lease.SetIdle(true)
	return filter
}

func (t *filterTable) removeFilter(id ethrpc.ID) bool {
	filter, found := t.filterByID.LoadAndDelete(id)
	if found {
		filter.(*pollingFilter).lease.Release()
	}
	return found
}
