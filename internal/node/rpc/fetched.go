package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/peerblocks"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/node/rpc/jsonrpc"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

// This file lets a node that executes late serve a wallet from the blocks of package peerblocks.

// errNeedsExecution reports that the fetched blocks do not determine the result of a read.
var errNeedsExecution = errors.New("the read needs the state after the fetched blocks")

// fetchedReader is a chainReader that also gets the fetched blocks above chain.latest. If there are any, they and not
// chain end with the latest block. It may return errNeedsExecution, and then runs again without any, on a confirmed snapshot.
type fetchedReader func(ctx context.Context, chain snapshot, fetched peerblocks.Blocks) (any, error)

// checkCurrent returns the reason why the request of ctx must be refused, if there is one.
func (s *Server) checkCurrent(ctx context.Context) error {
	if readiness.AcceptsFetchedBlocks(ctx) {
		return s.checkFollowing()
	}
	return s.config.Checkpoints.CheckCurrent()
}

// checkFollowing is checkCurrent for a request that needs no recent state.
func (s *Server) checkFollowing() error {
	s.config.PeerBlocks.RecordDemand()
	return s.config.Checkpoints.CheckFollowing()
}

// serveFetched is serveChain for a fetchedReader.
func (s *Server) serveFetched(ctx context.Context, needsLatest bool, read fetchedReader) (json.RawMessage, error) {
	s.config.PeerBlocks.RecordDemand()
	var needsExecution bool
	result, err := s.serveChain(readiness.AcceptFetchedBlocks(ctx), needsLatest, func(ctx context.Context, chain snapshot) (any, error) {
		fetched := s.config.PeerBlocks.Load()
		chain.latest = s.config.Checkpoints.Certified().Load().Height // It covers the blocks that the cache has dropped.
		if last := fetched.GetLast(); last != nil {
			jsonrpc.RevealHeight(ctx, uint64(last.Height()))
		}
		result, err := read(ctx, chain, fetched.SelectAbove(chain.latest))
		if needsExecution = errors.Is(err, errNeedsExecution); needsExecution {
			return nil, errNullResult
		}
		return result, err
	})
	if err != nil || !needsExecution {
		return result, err
	}
	// The fetched blocks confirm the request, so it needs no lease once the node has executed them.
	return s.admitRead(readiness.AcceptFetchedBlocks(ctx), func(ctx context.Context) (any, error) {
		if err := s.confirmLatest(ctx); err != nil {
			return nil, err
		}
		if last := s.config.PeerBlocks.Load().GetLast(); last != nil {
			if err := s.waitForState(ctx, last.Height()); err != nil {
				return nil, err
			}
		}
		return s.readChain(ctx, false, func(ctx context.Context, chain snapshot) (any, error) { return read(ctx, chain, nil) })
	})
}

// waitForState returns nil once the node has executed and certified the fetched block at height.
func (s *Server) waitForState(ctx context.Context, height protocol.Height) error {
	waitCtx, cancel := context.WithTimeout(ctx, peerblocks.MaxLag)
	defer cancel()
	if s.certifiedWaiters.waitForHeight(waitCtx, height) == nil {
		return nil
	}
	return cmp.Or(ctx.Err(), errkind.Unavailablef("the request needs the state of block %d, which this node has not executed within %v", height, peerblocks.MaxLag))
}

// waitForSender must precede a gas estimate for sender. It returns once the node has executed the transactions of sender that the fetched
// blocks have now. An earlier state may lack a contract that sender has deployed or a slot that it has cleared, and then gives too little gas.
func (s *Server) waitForSender(ctx context.Context, sender common.Address) error {
	if len(s.config.PeerBlocks.Load()) == 0 {
		return nil
	}
	var height protocol.Height
	_, err := s.serveFetched(ctx, false, func(ctx context.Context, chain snapshot, fetched peerblocks.Blocks) (any, error) {
		return bindState(pinapi.AtHeight(uint64(chain.latest)), func(_ context.Context, state *execution.State) (any, error) {
			nonce, nonceErr := state.GetNonce(sender)
			code, codeErr := state.GetCode(sender)
			height = fetched.FindLastNonceChange(sender, nonce, len(code) > 0)
			return nil, cmp.Or(nonceErr, codeErr)
		})(ctx, chain)
	})
	if err == nil {
		_, err = s.admitRequest(ctx, func(ctx context.Context) (any, error) { return nil, s.waitForState(ctx, height) })
	}
	return err
}

// serveAdvice serves a suggestion, for which the node's latest block is recent enough. A failure is no suggestion:
// it may result from a transaction that the node has not executed, so read then runs again on a confirmed snapshot.
func (s *Server) serveAdvice(ctx context.Context, id pinapi.BlockID, read chainReader) (json.RawMessage, error) {
	if !isBlockTag(id) {
		return s.serveImmutable(ctx, read)
	}
	return s.serveFetched(ctx, false, func(ctx context.Context, chain snapshot, _ peerblocks.Blocks) (any, error) {
		mayBeStale := chain.isUnconfirmed
		chain.isUnconfirmed = false
		result, err := read(ctx, chain)
		return result, deferFailure(ctx, mayBeStale, err)
	})
}

// deferFailure replaces an error that a later state may not cause with errNeedsExecution, if mayBeStale is set.
func deferFailure(ctx context.Context, mayBeStale bool, err error) error {
	if mayBeStale && err != nil && ctx.Err() == nil && !errors.Is(err, errkind.ErrCorrupt) {
		return errNeedsExecution
	}
	return err
}

// findFetchedBlock returns the block of fetched that id names, or nil. id must not be the superfinal block.
func findFetchedBlock(fetched peerblocks.Blocks, id pinapi.BlockID) *peerblocks.Block {
	if height, isHeight := id.Height(); isHeight {
		return fetched.FindBlock(protocol.Height(height))
	}
	hash, isHash := id.Hash()
	if !isHash {
		return fetched.GetLast()
	}
	if index := slices.IndexFunc(fetched, func(block *peerblocks.Block) bool { return block.Hash() == hash }); index >= 0 {
		return fetched[index]
	}
	return nil
}

// readLatestNonce returns the nonce that follows the transactions of address in state and in fetched.
// isSigner states that address has a key, so that no contract can be created there.
func readLatestNonce(state *execution.State, fetched peerblocks.Blocks, address common.Address, isSigner bool) (uint64, error) {
	nonce, err := state.GetNonce(address)
	if err != nil || len(fetched) == 0 {
		return nonce, err
	}
	code, err := state.GetCode(address)
	if err != nil {
		return 0, err
	}
	if len(code) > 0 || nonce == 0 && !isSigner {
		return 0, errNeedsExecution
	}
	nonce, isKnown := fetched.AdvanceNonce(address, nonce)
	if !isKnown {
		return 0, errNeedsExecution
	}
	return nonce, nil
}

// readPendingNonce is readLatestNonce, and also counts the transactions in the mempool.
func (s *Server) readPendingNonce(state *execution.State, fetched peerblocks.Blocks, address common.Address, isSigner bool) (uint64, error) {
	if len(fetched) == 0 {
		return s.config.Pool.GetPendingNonce(address)
	}
	nonce, err := readLatestNonce(state, fetched, address, isSigner)
	if err != nil {
		return 0, err
	}
	return s.config.Pool.GetPendingNonceFrom(address, nonce)
}

// waitForFetched returns the location of accepted if a fetched block has it before it leaves the mempool and before ctx ends.
func (s *Server) waitForFetched(ctx context.Context, accepted *acceptedSend) (_ execution.TransactionLocation, isFetched bool) {
	for {
		fetched, changed := s.config.PeerBlocks.Watch()
		if location, isFound := fetched.FindTransaction(accepted.Hash()); isFound {
			return location, true
		}
		select {
		case <-changed:
			continue
		case <-accepted.Done():
		case <-ctx.Done():
		}
		return execution.TransactionLocation{}, false
	}
}

// waitForBlock returns the fetched block at height, or else nil once the node has certified that height.
func (s *Server) waitForBlock(ctx context.Context, height protocol.Height) (*peerblocks.Block, error) {
	if fetched := s.config.PeerBlocks.Load().FindBlock(height); fetched != nil {
		jsonrpc.RevealHeight(ctx, uint64(height))
		return fetched, nil
	}
	return nil, s.certifiedWaiters.waitForHeight(ctx, height)
}
