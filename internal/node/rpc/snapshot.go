package rpc

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/anchor"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/system"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// snapshot is the chain up to the height that was certified when a request began. Its methods
// return errNullResult for a block or transaction above that height, as for an unknown one.
type snapshot struct {
	epochs   *protocol.Epochs
	executed *execution.Chain
	latest   protocol.Height
	// isUnconfirmed is set if later blocks may have been final when the request arrived.
	isUnconfirmed bool
}

// errUnconfirmed reports that a read of an unconfirmed snapshot depends on the absence of later blocks.
var errUnconfirmed = errors.New("the read needs a confirmed snapshot")

// checkConfirmed must precede each result that a later block can change.
func (s snapshot) checkConfirmed() error {
	if s.isUnconfirmed {
		return errUnconfirmed
	}
	return nil
}

// isBlockTag reports whether a later block can change the block that id names.
func isBlockTag(id pinapi.BlockID) bool {
	_, isHeight := id.Height()
	_, isHash := id.Hash()
	return !isHeight && !isHash
}

// takeSnapshot must follow Checkpoints.CheckCurrent: in the other order, a height from before the
// node became current could pass as the latest.
func (s *Server) takeSnapshot() snapshot {
	return snapshot{epochs: s.config.Network.Epochs, executed: s.config.Chain, latest: s.config.Checkpoints.Certified().Load().Height}
}

// getCapacity returns the capacity of an executed block, or of its child in the same epoch.
func (s snapshot) getCapacity(payload protocol.PayloadHeader) *protocol.Capacity {
	rules, _ := protocol.GetRules(payload.RulesVersion) // This binary has executed the block.
	return protocol.NewCapacity(rules, s.epochs.List()[payload.Epoch].Limits, 0)
}

func (s snapshot) resolveHeight(id pinapi.BlockID) (protocol.Height, error) {
	if height, isHeight := id.Height(); isHeight {
		return protocol.Height(height), s.checkVisible(protocol.Height(height), true, nil)
	}
	if hash, isHash := id.Hash(); isHash {
		height, found, err := s.executed.GetHeightByHash(hash)
		return height, s.checkVisible(height, found, err)
	}
	if err := s.checkConfirmed(); err != nil {
		return 0, err
	}
	if id.IsSuperfinal() {
		superfinal, _, err := s.getAnchorHeights()
		return superfinal, err
	}
	return s.latest, nil
}

// checkVisible turns the results of a lookup in the executed chain into one error.
func (s snapshot) checkVisible(height protocol.Height, found bool, err error) error {
	if err == nil && (!found || height > s.latest) {
		return cmp.Or(s.checkConfirmed(), errNullResult)
	}
	if errors.Is(err, gaps.ErrMissing) {
		return cmp.Or(s.checkConfirmed(), err)
	}
	return err
}

func (s snapshot) getHeader(id pinapi.BlockID) (*execution.Header, error) {
	height, err := s.resolveHeight(id)
	if err != nil {
		return nil, err
	}
	return s.executed.GetHeader(height)
}

func (s snapshot) getBlock(id pinapi.BlockID) (*execution.Block, error) {
	height, err := s.resolveHeight(id)
	if err != nil {
		return nil, err
	}
	return s.executed.GetBlock(height)
}

// readRecords runs read on the reorg and anchor records of the latest block.
func (s snapshot) readRecords(read func(system.Records)) error {
	state, err := s.executed.GetState(s.latest)
	if err == nil {
		err = state.ReadRecords(read)
	}
	return s.classifyMissingData(s.latest, err)
}

func (s snapshot) getAnchorHeights() (superfinal, anchored protocol.Height, err error) {
	err = s.readRecords(func(records system.Records) {
		superfinal, anchored = anchor.GetSuperfinalHeight(records), anchor.GetAnchoredHeight(records)
	})
	if err != nil {
		return 0, 0, err
	}
	return superfinal, anchored, nil
}

// classifyMissingData decides whether a read at height that lacks its state or external view is
// retryable. An earlier block has lost its state permanently, but the node restores the view of every retained block whose state it holds.
// The latest block lacks them only while execution is far ahead of the certificates.
func (s snapshot) classifyMissingData(height protocol.Height, err error) error {
	switch {
	case height < s.latest && errors.Is(err, errkind.ErrUnavailable):
		if _, stateErr := s.executed.GetState(height); stateErr == nil {
			return missingViewError{fmt.Errorf("this node has not restored the external view at the pin of block %d: %w", height, err), height}
		}
		return expiredStateError{fmt.Errorf("this node no longer holds the external view at the pin of block %d", height), height}
	case height == s.latest && errors.Is(err, execution.ErrStatePruned):
		return errkind.Unavailablef("latest block %d: %w", height, err)
	case errors.Is(err, execution.ErrStatePruned):
		return expiredStateError{fmt.Errorf("%w; see state.history in the node's configuration", err), height}
	default:
		return err
	}
}
