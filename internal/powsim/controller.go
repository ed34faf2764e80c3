package powsim

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
)

const (
	maxIdleConnectionsPerNode = 64
	idleConnectionTimeout     = 30 * time.Second
)

// Controller drives a running cluster. It is safe for concurrent use, also beside controllers in
// other processes. Its calls have no timeout other than their context.
type Controller struct {
	nodes []nodeClient
}

// NewController returns a Controller for controlAddresses, which lists every node of a cluster in
// index order.
func NewController(controlAddresses []string) *Controller {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxIdleConnectionsPerNode, IdleConnTimeout: idleConnectionTimeout}}
	controller := &Controller{}
	for _, address := range controlAddresses {
		controller.nodes = append(controller.nodes, nodeClient{client, address})
	}
	return controller
}

// OpenController returns a Controller for the cluster that was last started in directory.
func OpenController(directory string) (*Controller, error) {
	manifest, err := readClusterManifest(directory)
	if err != nil {
		return nil, err
	}
	return NewController(manifest.ControlAddresses), nil
}

// NodeStatus describes one node.
type NodeStatus struct {
	// Tip includes blocks that are withheld or not yet delivered.
	Tip          bitcoin.BlockRef `json:"tip"`
	MempoolCount int              `json:"mempool_count"`
	// Observers holds the sorted names of the connected observers, "" for one without a name.
	Observers []string `json:"observers"`
	// ExcludedAnchorCount sums, over the blocks that this node mined, the transactions that
	// Settings.AnchorPolicy kept out.
	ExcludedAnchorCount int `json:"excluded_anchor_count"`
	// DefectRequesterCount is the number of observers that requested a body of the defective branch.
	DefectRequesterCount int `json:"defect_requester_count"`
}

// Status describes a cluster. All fields but Nodes are those of node 0.
type Status struct {
	Network     bitcoin.Network
	Tip         bitcoin.BlockRef
	Settings    Settings
	Withholding bool
	// SplitGroups is empty unless the network is split.
	SplitGroups [][]string
	Nodes       []NodeStatus
}

// GetStatus queries every node.
func (c *Controller) GetStatus(ctx context.Context) (Status, error) {
	reports, err := callAll(ctx, c.nodes, statusEndpoint, empty{})
	if err != nil {
		return Status{}, err
	}
	first := reports[0]
	status := Status{Network: first.Network, Tip: first.Tip, Settings: first.Settings, Withholding: first.Withholding, SplitGroups: first.SplitGroups}
	for _, report := range reports {
		status.Nodes = append(status.Nodes, report.NodeStatus)
	}
	return status, nil
}

// Configure replaces the settings of every node until the cluster stops.
func (c *Controller) Configure(ctx context.Context, settings Settings) error {
	if err := settings.Normalize(); err != nil {
		return err
	}
	_, err := callAll(ctx, c.nodes, configureEndpoint, settings)
	return err
}

// Pay adds one faucet transaction with up to 2,000 outputs to the mempool of node 0, which is in
// group 0 of a split, and returns the outpoints in order.
func (c *Controller) Pay(ctx context.Context, outputs []wire.TxOut) ([]wire.OutPoint, error) {
	return payEndpoint.call(ctx, c.nodes[0], outputs)
}

// SubmitTransaction adds transaction to the mempool of node 0. A rejection wraps errkind.ErrInvalid.
func (c *Controller) SubmitTransaction(ctx context.Context, transaction *wire.MsgTx) error {
	var buffer bytes.Buffer
	if err := transaction.Serialize(&buffer); err != nil {
		return err
	}
	_, err := submitEndpoint.call(ctx, c.nodes[0], buffer.Bytes())
	return err
}

// Withhold hides all later blocks from observers until Release. Mining continues.
func (c *Controller) Withhold(ctx context.Context) error {
	_, err := callAll(ctx, c.nodes, withholdEndpoint, true)
	return err
}

// Release ends Withhold, and announces the withheld blocks at once.
func (c *Controller) Release(ctx context.Context) error {
	_, err := callAll(ctx, c.nodes, withholdEndpoint, false)
	return err
}

// GetHeaders returns the headers from fromHeight up to and including the block tipHash, which may
// be on any branch. The error wraps errkind.ErrUnavailable if no node holds that block.
func (c *Controller) GetHeaders(ctx context.Context, tipHash chainhash.Hash, fromHeight bitcoin.Height) ([]wire.BlockHeader, error) {
	var headers []wire.BlockHeader
	for {
		raw, err := callAny(ctx, c.nodes, headersEndpoint, headersRequest{tipHash, fromHeight + bitcoin.Height(len(headers))})
		if err != nil {
			return nil, err
		}
		page := decodeHeaders(raw)
		if headers = append(headers, page...); len(page) < maxHeadersPerReply {
			return headers, nil
		}
	}
}

// GetBlock returns a block above genesis, on any branch, with its witnesses. The error wraps
// errkind.ErrUnavailable if no node holds it.
func (c *Controller) GetBlock(ctx context.Context, hash chainhash.Hash) (*wire.MsgBlock, error) {
	raw, err := callAny(ctx, c.nodes, blockEndpoint, hash)
	if err != nil {
		return nil, err
	}
	block := &wire.MsgBlock{}
	return block, block.Deserialize(bytes.NewReader(raw))
}

// callAll calls the nodes in order, and stops at the first error.
func callAll[Request, Reply any](ctx context.Context, nodes []nodeClient, e endpoint[Request, Reply], request Request) (replies []Reply, err error) {
	replies = make([]Reply, len(nodes))
	for index, node := range nodes {
		if replies[index], err = e.call(ctx, node, request); err != nil {
			return nil, err
		}
	}
	return replies, nil
}

// callAny calls the nodes in order, and stops at the first success.
func callAny[Request, Reply any](ctx context.Context, nodes []nodeClient, e endpoint[Request, Reply], request Request) (reply Reply, err error) {
	var failures []error
	for _, node := range nodes {
		if reply, err = e.call(ctx, node, request); err == nil {
			return reply, nil
		}
		failures = append(failures, err)
	}
	return reply, errors.Join(failures...)
}
