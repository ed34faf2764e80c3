package rpc

import (
	"context"
	"encoding/json"
	"maps"
	"sync"
	"time"

	ethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/pinchain/pinchain/client/pinapi"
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
		return s.filters.addFilter(filter)
	})
}

// GetFilterChanges implements eth_getFilterChanges.
func (api ethAPI) GetFilterChanges(ctx context.Context, id ethrpc.ID) (json.RawMessage, error) {
	filter := api.server.filters.renewFilter(id)
	if filter == nil {
		return nil, errFilterNotFound
	}
	return api.server.serveScan(ctx, func(_ context.Context, chain snapshot) (any, error) {
		filter.cursorMutex.Lock()
		defer filter.cursorMutex.Unlock()
		return filter.cursor.readChanges(chain, maxFilterChangesBytes)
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
	// expiryTime is guarded by filterTable.mutex.
	expiryTime time.Time

	cursorMutex sync.Mutex
	cursor      cursor
}

// filterTable holds the polling filters of all clients. It is safe for concurrent use.
type filterTable struct {
	readClock  func() time.Time
	mutex      sync.Mutex
	filterByID map[ethrpc.ID]*pollingFilter
}

func newFilterTable(readClock func() time.Time) *filterTable {
	return &filterTable{readClock: readClock, filterByID: make(map[ethrpc.ID]*pollingFilter)}
}

// addFilter removes expired filters only from a full table, because an idle filter costs no work.
func (t *filterTable) addFilter(filter *pollingFilter) (ethrpc.ID, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.readClock()
	if len(t.filterByID) == maxFilters {
		maps.DeleteFunc(t.filterByID, func(_ ethrpc.ID, installed *pollingFilter) bool { return now.After(installed.expiryTime) })
	}
	if len(t.filterByID) == maxFilters {
		return "", newError(pinapi.CodeOverloaded, "node is overloaded: %d filters are installed", maxFilters)
	}
	id := ethrpc.NewID()
	filter.expiryTime, t.filterByID[id] = now.Add(filterTimeout), filter
	return id, nil
}

// renewFilter restarts the timeout of a filter and returns it, or returns nil if id is unknown.
func (t *filterTable) renewFilter(id ethrpc.ID) *pollingFilter {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	filter := t.filterByID[id]
	if filter != nil {
		filter.expiryTime = t.readClock().Add(filterTimeout)
	}
	return filter
}

func (t *filterTable) removeFilter(id ethrpc.ID) (found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, found = t.filterByID[id]
	delete(t.filterByID, id)
	return found
}
