package powsim

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	controlHeaderTimeout = time.Minute
	maxHeadersPerReply   = 20_000
)

// Each operation acts on one node. Controller combines them into operations on the cluster.
const (
	statusEndpoint    endpoint[empty, nodeReport]               = "/v1/status"
	configureEndpoint endpoint[Settings, empty]                 = "/v1/configure"
	mineEndpoint      endpoint[ReorgRequest, ReorgResult]       = "/v1/mine"
	prepareEndpoint   endpoint[ReorgRequest, int]               = "/v1/prepare-reorg"
	restoreEndpoint   endpoint[chainhash.Hash, ReorgResult]     = "/v1/restore"
	defectEndpoint    endpoint[DefectRequest, bitcoin.BlockRef] = "/v1/defect"
	payEndpoint       endpoint[[]wire.TxOut, []wire.OutPoint]   = "/v1/pay"
	submitEndpoint    endpoint[[]byte, empty]                   = "/v1/submit"
	splitEndpoint     endpoint[[][]string, empty]               = "/v1/split"
	healEndpoint      endpoint[empty, empty]                    = "/v1/heal"
	withholdEndpoint  endpoint[bool, empty]                     = "/v1/withhold"
	headersEndpoint   endpoint[headersRequest, []byte]          = "/v1/headers"
	blockEndpoint     endpoint[chainhash.Hash, []byte]          = "/v1/block"

	// lockPath takes node.controlLock from the response header until the client disconnects, so a
	// controller that is killed cannot leave the network stopped.
	lockPath = "/v1/lock"
)

type nodeReport struct {
	NodeStatus
	Network     bitcoin.Network `json:"network"`
	Settings    Settings        `json:"settings"`
	Withholding bool            `json:"withholding"`
	SplitGroups [][]string      `json:"split_groups"`
}

type headersRequest struct {
	TipHash    chainhash.Hash `json:"tip_hash"`
	FromHeight bitcoin.Height `json:"from_height"`
}

func (n *node) serveControl(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	statusEndpoint.register(mux, n.handleStatus)
	configureEndpoint.register(mux, n.handleConfigure)
	mineEndpoint.register(mux, n.handleMine)
	prepareEndpoint.register(mux, n.handlePrepareReorg)
	restoreEndpoint.register(mux, n.handleRestore)
	defectEndpoint.register(mux, n.handleDefect)
	payEndpoint.register(mux, n.handlePay)
	submitEndpoint.register(mux, n.handleSubmit)
	splitEndpoint.register(mux, n.handleSplit)
	healEndpoint.register(mux, n.handleHeal)
	withholdEndpoint.register(mux, n.handleWithhold)
	headersEndpoint.register(mux, n.handleHeaders)
	blockEndpoint.register(mux, n.handleBlock)
	mux.HandleFunc("POST "+lockPath, n.handleLock)
	server := &http.Server{
		Handler:           http.MaxBytesHandler(rejectBrowsers(mux), maxControlMessageBytes),
		ReadHeaderTimeout: controlHeaderTimeout,
	}
	closeOnDone(ctx, server)
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func (n *node) handleLock(writer http.ResponseWriter, request *http.Request) {
	// The server detects a disconnect only after the end of the body.
	if _, err := io.Copy(io.Discard, request.Body); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	select {
	case n.controlLock <- struct{}{}:
		defer func() { <-n.controlLock }()
	case <-request.Context().Done():
		return
	}
	if http.NewResponseController(writer).Flush() == nil {
		<-request.Context().Done()
	}
}

// handleStatus takes the mutex, so its reply includes a block that was being mined when the caller
// took the control lock.
func (n *node) handleStatus(context.Context, empty) (nodeReport, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	current := n.visibility.Load()
	report := nodeReport{
		NodeStatus:  NodeStatus{Tip: current.tip.Ref(), MempoolCount: n.chain.ledger.CountPending(), ExcludedAnchorCount: n.chain.excludedAnchorCount},
		Network:     bitcoin.Network(n.archive.params.Name),
		Settings:    n.settings.Load(),
		Withholding: current.withheld != nil,
	}
	if current.partition != nil {
		report.SplitGroups = current.partition.groups
	}
	if current.defectiveBranch != nil {
		for range current.defectiveBranch.requesters.Range {
			report.DefectRequesterCount++
		}
	}
	for _, value := range n.sessions.Range {
		if peer := value.(peerIdentity); !peer.isNode {
			report.Observers = append(report.Observers, peer.observerName)
		}
	}
	slices.Sort(report.Observers)
	return report, nil
}

func (n *node) handleConfigure(_ context.Context, settings Settings) (empty, error) {
	if err := settings.Normalize(); err != nil {
		return empty{}, err
	}
	return empty{}, n.updateState(func() error { n.settings.Store(settings); return nil })
}

func (n *node) handleMine(_ context.Context, request ReorgRequest) (result ReorgResult, err error) {
	err = n.updateState(func() error {
		result, err = n.chain.mineBranch(request, n.settings.Load())
		return err
	})
	return result, err
}

func (n *node) handlePrepareReorg(_ context.Context, request ReorgRequest) (blockCount int, err error) {
	err = n.updateState(func() error {
		blockCount, err = n.chain.prepareReorg(request, n.settings.Load())
		return err
	})
	return blockCount, err
}

func (n *node) handleRestore(_ context.Context, tipHash chainhash.Hash) (result ReorgResult, err error) {
	err = n.updateState(func() error {
		result, err = n.chain.restoreBranch(tipHash, n.settings.Load())
		return err
	})
	return result, err
}

func (n *node) handlePay(_ context.Context, payments []wire.TxOut) (outpoints []wire.OutPoint, err error) {
	err = n.updateState(func() error {
		outpoints, err = n.chain.ledger.Pay(payments)
		return err
	})
	return outpoints, err
}

func (n *node) handleSubmit(_ context.Context, raw []byte) (empty, error) {
	var transaction wire.MsgTx
	if err := transaction.Deserialize(bytes.NewReader(raw)); err != nil {
		return empty{}, errkind.Invalidf("transaction encoding: %w", err)
	}
	return empty{}, n.submitTransaction(&transaction)
}

func (n *node) handleSplit(_ context.Context, groups [][]string) (empty, error) {
	partition, err := newPartition(groups, n.nodeCount)
	if err != nil {
		return empty{}, err
	}
	return n.changeFaults(func(v *visibility) { v.partition, v.beforeSplit = partition, n.takeSnapshot() })
}

func (n *node) handleHeal(context.Context, empty) (empty, error) {
	return n.changeFaults(func(v *visibility) { v.partition, v.beforeSplit = nil, nil })
}

func (n *node) handleWithhold(_ context.Context, enabled bool) (empty, error) {
	return n.changeFaults(func(v *visibility) {
		if !enabled {
			v.withheld = nil
		} else if v.withheld == nil {
			v.withheld = n.takeSnapshot()
		}
	})
}

func (n *node) changeFaults(change func(*visibility)) (empty, error) {
	return empty{}, n.updateState(func() error { n.updateVisibility(change); return nil })
}

func (n *node) handleHeaders(_ context.Context, request headersRequest) ([]byte, error) {
	tip := n.archive.tree.Get(request.TipHash)
	if tip == nil {
		return nil, errkind.Unavailablef("block %s is unknown", request.TipHash)
	}
	var buffer bytes.Buffer
	for height := request.FromHeight; height <= tip.Height() && height-request.FromHeight < maxHeadersPerReply; height++ {
		header := tip.Ancestor(height).Header()
		if err := header.Serialize(&buffer); err != nil {
			return nil, err
		}
	}
	return buffer.Bytes(), nil
}

func (n *node) handleBlock(_ context.Context, hash chainhash.Hash) ([]byte, error) {
	record, err := n.archive.readBlock(hash)
	return record.Raw, n.recordFailure(err)
}
