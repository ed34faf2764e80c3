package lend

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// NewSnapshot returns a Reader whose reads all use one height, which its first read selects. A result or a revert
// needs equal answers from more nodes than may lie. Nodes keep old states for a limited time, so open a new
// snapshot after a long wait.
func (r *Reader) NewSnapshot() *Reader { return r.newSnapshotAt(nil) }

// NewAdvancingSnapshot is NewSnapshot for reads that may outlast the nodes' state history. Once the nodes have dropped
// the state at its height, it continues at a later one, and calls reportAdvance, which may be nil.
func (r *Reader) NewAdvancingSnapshot(reportAdvance func(height uint64)) *Reader {
	snapshot := r.newSnapshotAt(nil)
	node := snapshot.node.(*snapshotNode)
	node.mayAdvance, node.reportAdvance = true, reportAdvance
	return snapshot
}

// newSnapshotAt is NewSnapshot at height, unless that is nil.
func (r *Reader) newSnapshotAt(height *big.Int) *Reader {
	node := r.node
	if snapshot, isSnapshot := node.(*snapshotNode); isSnapshot {
		node = snapshot.Node
	}
	return NewReader(&snapshotNode{Node: node, height: height}, r.Deployment)
}

// snapshotNode replaces the latest block in each unverified read of Node.
type snapshotNode struct {
	Node
	mayAdvance    bool
	reportAdvance func(height uint64)

	mutex sync.Mutex
	// height is nil before the first read.
	height *big.Int
}

func (n *snapshotNode) getHeight(ctx context.Context) (_ *big.Int, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.height == nil {
		n.height, err = selectHeight(ctx, n.Node)
	}
	return n.height, err
}

// advanceHeight reports whether n has left failedHeight because too few nodes still have its state.
func (n *snapshotNode) advanceHeight(ctx context.Context, failedHeight *big.Int) bool {
	if _, err := QueryAgreeingNodes(ctx, n.Node, func(ctx context.Context, node Node) ([]byte, error) {
		return node.StorageAt(ctx, common.Address{}, common.Hash{}, failedHeight)
	}); err == nil {
		return false
	}
	height, err := selectHeight(ctx, n.Node)
	if err != nil || height.Cmp(failedHeight) <= 0 {
		return false
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if height.Cmp(n.height) > 0 {
		n.height = height
		if n.reportAdvance != nil {
			n.reportAdvance(height.Uint64())
		}
	}
	return true
}

// selectHeight returns the lowest of the nodes' latest heights after discarding one for each tolerated liar. That is
// at least the height of an honest node, so no liar can select an old state. With 2t+1 answers an honest node has
// also reached it, so the poll waits up to confirmationTimeout for that many.
func selectHeight(ctx context.Context, node Node) (*big.Int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := newNodePoll(node, func(ctx context.Context, node Node) (uint64, error) {
		header, err := node.HeaderByNumber(ctx, nil)
		if err != nil {
			return 0, err
		}
		return header.Number.Uint64(), nil
	})
	p.startRequests(ctx, len(p.group.members))
	liarCount := p.group.countToleratedLiars()
	var timeout <-chan time.Time
	for hasTimedOut := false; !hasTimedOut && !p.isComplete() && len(p.results) <= 2*liarCount; {
		if timeout == nil && p.hasHonestResult() {
			timeout = time.After(confirmationTimeout)
		}
		select {
		case reply := <-p.replies:
			p.addReply(reply)
		case <-timeout:
			hasTimedOut = true
		}
	}
	if !p.hasHonestResult() {
		return nil, p.describeDisagreement()
	}
	slices.Sort(p.results)
	return new(big.Int).SetUint64(p.results[liarCount]), nil
}

// runAtHeight calls read with the height of n. If that fails and n advances, it calls read again with the new height.
func (n *snapshotNode) runAtHeight(ctx context.Context, read func(height *big.Int) error) error {
	height, err := n.getHeight(ctx)
	if err != nil {
		return err
	}
	err = read(height)
	if _, isRevert := errors.AsType[*RevertError](convertRevert(err)); err == nil || isRevert || !n.mayAdvance || !n.advanceHeight(ctx, height) {
		return err
	}
	if height, err = n.getHeight(ctx); err != nil {
		return err
	}
	return read(height)
}

// readAtOneHeight returns the result of read, all of whose reads use the returned height. r must be a snapshot.
func readAtOneHeight[Result any](ctx context.Context, r *Reader, read func(*Reader) (Result, error)) (result Result, readHeight uint64, err error) {
	err = r.node.(*snapshotNode).runAtHeight(ctx, func(height *big.Int) (err error) {
		readHeight = height.Uint64()
		result, err = read(r.newSnapshotAt(height))
		return err
	})
	return result, readHeight, err
}

func querySnapshot[Result any](ctx context.Context, n *snapshotNode, query func(context.Context, Node, *big.Int) (Result, error)) (result Result, err error) {
	err = n.runAtHeight(ctx, func(height *big.Int) (err error) {
		result, err = queryAtHeight(ctx, n.Node, height, query)
		return err
	})
	return result, err
}

// queryAtHeight repeats a failed query at a node that had not reached height.
func queryAtHeight[Result any](ctx context.Context, group Node, height *big.Int, query func(context.Context, Node, *big.Int) (Result, error)) (Result, error) {
	return QueryAgreeingNodes(ctx, group, func(ctx context.Context, node Node) (Result, error) {
		result, err := query(ctx, node, height)
		if _, isRevert := errors.AsType[*RevertError](convertRevert(err)); err == nil || isRevert || isNodeFailure(err) {
			return result, err
		}
		if _, err := waitForHeight(ctx, node, height.Uint64()); err != nil {
			return result, err
		}
		return query(ctx, node, height)
	})
}

func (n *snapshotNode) CallContract(ctx context.Context, message ethereum.CallMsg, _ *big.Int) ([]byte, error) {
	return querySnapshot(ctx, n, func(ctx context.Context, node Node, height *big.Int) ([]byte, error) {
		return node.CallContract(ctx, message, height)
	})
}

func (n *snapshotNode) StorageAt(ctx context.Context, account common.Address, key common.Hash, _ *big.Int) ([]byte, error) {
	return querySnapshot(ctx, n, func(ctx context.Context, node Node, height *big.Int) ([]byte, error) {
		return node.StorageAt(ctx, account, key, height)
	})
}

func (n *snapshotNode) HeaderByNumber(ctx context.Context, _ *big.Int) (*types.Header, error) {
	return querySnapshot(ctx, n, func(ctx context.Context, node Node, height *big.Int) (*types.Header, error) {
		return node.HeaderByNumber(ctx, height)
	})
}

// FilterLogs first waits for each node, because one below the end of the range would omit logs without an error.
func (n *snapshotNode) FilterLogs(ctx context.Context, query ethereum.FilterQuery) ([]types.Log, error) {
	return querySnapshot(ctx, n, func(ctx context.Context, node Node, height *big.Int) ([]types.Log, error) {
		if _, err := waitForHeight(ctx, node, height.Uint64()); err != nil {
			return nil, err
		}
		return node.FilterLogs(ctx, query)
	})
}

// QueryAgreeingNodes returns the first result or refusal of query that more nodes have given than may lie. Otherwise its error
// wraps ErrUnconfirmed, unless no node answered. Calls of query are as for QueryAnyNode.
func QueryAgreeingNodes[Result any](ctx context.Context, node Node, query func(context.Context, Node) (Result, error)) (result Result, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := newNodePoll(node, query)
	p.isEqual = func(a, b Result) bool { return reflect.DeepEqual(a, b) }
	p.startRequests(ctx, len(p.group.members))
	countByRefusal := make(map[string]int)
	for !p.isComplete() {
		reply := <-p.replies
		p.addReply(reply)
		if reply.err == nil && p.hasHonestResult() {
			return reply.result, nil
		}
		if reply.err != nil && !isNodeFailure(reply.err) {
			text := convertRevert(reply.err).Error()
			countByRefusal[text]++
			if countByRefusal[text] > p.group.countToleratedLiars() {
				return result, reply.err
			}
		}
	}
	return result, p.describeDisagreement()
}

// describeDisagreement includes refusals only as text, so that no caller takes an unconfirmed revert for the answer.
func (p *nodePoll[Result]) describeDisagreement() error {
	answerCount := len(p.results) + len(p.refusals)
	if answerCount == 0 {
		return p.selectError()
	}
	err := fmt.Errorf("%w equally (%d of %d answered, expected %d equal answers)", ErrUnconfirmed, answerCount, len(p.group.members), p.group.countToleratedLiars()+1)
	if len(p.refusals) > 0 {
		err = fmt.Errorf("%w: %s", err, errors.Join(p.refusals...).Error())
	}
	return errors.Join(append([]error{err}, p.failures...)...)
}
