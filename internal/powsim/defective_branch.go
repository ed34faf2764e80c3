package powsim

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/btcutil/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
	"github.com/pinchain/pinchain/internal/powsim/mining"
	"github.com/pinchain/pinchain/internal/powsim/traffic"
)

// Defect is the reason why an observer must not follow a branch with valid proof of work.
type Defect string

// NoBodies applies to a whole branch. The other defects are in its first block.
const (
	NoBodies     Defect = "no_bodies"
	MissingInput Defect = "missing_input"
	DoubleSpend  Defect = "double_spend"
	RepeatedTxid Defect = "repeated_txid"
	CreatedValue Defect = "created_value"
)

// DefectRequest describes a defective branch that extends the tip.
type DefectRequest struct {
	Defect Defect `json:"defect" toml:"defect"`
	Length int    `json:"length" toml:"length"`
}

// Validate returns errkind.ErrInvalid for a value out of range.
func (r DefectRequest) Validate() error {
	if defects := []Defect{NoBodies, MissingInput, DoubleSpend, RepeatedTxid, CreatedValue}; !slices.Contains(defects, r.Defect) {
		return errkind.Invalidf("defect is %q, expected one of %q", r.Defect, defects)
	}
	return checkRange("length", r.Length, 1, wire.MaxBlockHeadersPerMsg-1)
}

// AnnounceDefectiveBranch makes node 0 announce a defective branch to all observers, in place of the
// previous one, and returns its tip. No node stores or extends the branch.
func (c *Controller) AnnounceDefectiveBranch(ctx context.Context, request DefectRequest) (bitcoin.BlockRef, error) {
	return defectEndpoint.call(ctx, c.nodes[0], request)
}

// defectiveBranch is immutable, except for requesters.
type defectiveBranch struct {
	headers []*headertree.Node
	// bodies has an entry for each header, which is nil for NoBodies.
	bodies map[chainhash.Hash][]byte
	// requesters is the set of names of the observers that requested a body.
	requesters sync.Map
}

func (n *node) handleDefect(_ context.Context, request DefectRequest) (tip bitcoin.BlockRef, err error) {
	if err := request.Validate(); err != nil {
		return tip, err
	}
	err = n.updateState(func() error {
		branch, err := n.chain.buildDefectiveBranch(request)
		if err == nil {
			tip = branch.headers[request.Length-1].Ref()
			n.updateVisibility(func(v *visibility) { v.defectiveBranch = branch })
		}
		return err
	})
	return tip, err
}

func (c *chain) buildDefectiveBranch(request DefectRequest) (*defectiveBranch, error) {
	transactions, err := c.buildInvalidTransactions(request.Defect)
	if err != nil {
		return nil, err
	}
	slots, err := mining.PlanBranch(c.params, c.tip, c.tip, request.Length, time.Now())
	if err != nil {
		return nil, err
	}
	branch := &defectiveBranch{bodies: make(map[chainhash.Hash][]byte)}
	var headers []wire.BlockHeader
	hash, height := c.tip.Hash(), c.tip.Height()
	for _, slot := range slots {
		height++
		template := newTemplate(height, ledger.Selection{Transactions: transactions}, traffic.Batch{})
		template.Nonce = c.random.Uint64()
		header, record := mining.Assemble(c.params, template).Solve(hash, slot)
		if request.Defect == NoBodies {
			record.Raw = nil
		}
		headers, hash, transactions = append(headers, header), header.BlockHash(), nil
		branch.bodies[hash] = record.Raw
	}
	branch.headers, err = c.tree.VerifyHeaders(c.tip, headers)
	return branch, err
}

// buildInvalidTransactions modifies a background transaction that is valid in the next block.
func (c *chain) buildInvalidTransactions(defect Defect) ([]*btcutil.Tx, error) {
	batch, err := c.generateTraffic(Settings{TransactionsPerBlock: 1}, mining.MaxTransactionWeight)
	if err != nil || len(batch.Txids) == 0 {
		return nil, cmp.Or(err, errkind.Unavailablef("the chain has no background output to spend"))
	}
	valid, err := btcutil.NewTxFromBytes(batch.Encoding)
	if err != nil {
		return nil, err
	}
	modified := valid.MsgTx().Copy()
	transactions := []*btcutil.Tx{btcutil.NewTx(modified)}
	switch defect {
	case NoBodies:
	case MissingInput:
		binary.LittleEndian.PutUint64(modified.TxIn[0].PreviousOutPoint.Hash[:], c.random.Uint64())
	case DoubleSpend:
		modified.LockTime++
		transactions = append(transactions, valid)
	case RepeatedTxid:
		transactions = append(transactions, valid)
	case CreatedValue:
		modified.TxOut[0].Value++
	}
	return transactions, nil
}

// getDefectiveBranch returns the branch if peer may see its parent, and otherwise nil.
func (v visibility) getDefectiveBranch(peer peerIdentity) *defectiveBranch {
	if v.defectiveBranch == nil || peer.isNode || !v.getTip(peer).Contains(v.defectiveBranch.headers[0].Parent()) {
		return nil
	}
	return v.defectiveBranch
}

// announceDefectiveBranches starts once the peer has synchronized its headers, so that it can
// connect the announced ones.
func (s *session) announceDefectiveBranches(ctx context.Context) error {
	if _, err := s.hasHeaders.WaitUntil(ctx, func(hasHeaders bool) bool { return hasHeaders }); err != nil {
		return err
	}
	for announced := (*defectiveBranch)(nil); ; {
		current, err := s.node.visibility.WaitUntil(ctx, func(v visibility) bool {
			return v.defectiveBranch != announced && v.getDefectiveBranch(s.identity) != nil
		})
		if err != nil {
			return err
		}
		announced = current.defectiveBranch
		if err := s.writeMessage(newHeadersMessage(announced.headers)); err != nil {
			return err
		}
	}
}

// requestDefectiveBody notes a request for a block of the defective branch. It returns nil for any
// other block, and for one without a body.
func (s *session) requestDefectiveBody(hash chainhash.Hash) []byte {
	branch := s.node.visibility.Load().defectiveBranch
	if branch == nil {
		return nil
	}
	body, exists := branch.bodies[hash]
	if exists {
		branch.requesters.Store(s.identity.observerName, nil)
	}
	return body
}
