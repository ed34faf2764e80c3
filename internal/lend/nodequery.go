package lend

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pinchain/pinchain/client"
)

const (
	// hedgeDelay is the time without an answer after which a query goes to further nodes too.
	hedgeDelay = time.Second
	// confirmationTimeout is the time for which an answer that only liars might give waits for other answers.
	confirmationTimeout = 5 * time.Second
	// maxSilenceTime is the time after which a poll waits again for a member that has missed confirmationTimeout.
	maxSilenceTime = 30 * time.Second
	// remainingRepliesTimeout is the least time for which a poll waits for the other nodes, once it has an honest answer.
	remainingRepliesTimeout = 250 * time.Millisecond
)

var (
	// ErrUnconfirmed means that all nodes that answered might be liars.
	ErrUnconfirmed = errors.New("too few nodes answered")

	errNodeBehind = errors.New("the node is behind a verified receipt")
)

type nodeReply[Result any] struct {
	index  int
	result Result
	err    error
}

// nodePoll is one query of the members of a group. Its requests end with their context.
type nodePoll[Result any] struct {
	group        *NodeGroup
	query        func(context.Context, Node) (Result, error)
	replies      chan nodeReply[Result]
	firstIndex   int
	requestCount int
	// pendingIndexes lists the members that have a request and no reply.
	pendingIndexes []int
	// isEqual, if set, makes only equal results confirm each other.
	isEqual func(a, b Result) bool

	results []Result
	// A refusal is an answer, such as a revert. A failure means that the node could not answer.
	refusals, failures []error
}

func newNodePoll[Result any](node Node, query func(context.Context, Node) (Result, error)) *nodePoll[Result] {
	group := toGroup(node)
	return &nodePoll[Result]{group: group, query: query, replies: make(chan nodeReply[Result], len(group.members)), firstIndex: int(group.preferredIndex.Load())}
}

func (p *nodePoll[Result]) startRequests(ctx context.Context, count int) {
	members := p.group.members
	for range min(count, len(members)-p.requestCount) {
		index := (p.firstIndex + p.requestCount) % len(members)
		p.pendingIndexes = append(p.pendingIndexes, index)
		request := func() {
			result, err := p.query(ctx, members[index])
			p.replies <- nodeReply[Result]{index, result, err}
		}
		if p.requestCount++; len(members) == 1 {
			request()
		} else {
			go request()
		}
	}
}

// isNodeFailure reports whether err means that a node could not answer.
func isNodeFailure(err error) bool {
	return client.IsRetryable(err) || client.IsPruned(err) || errors.Is(err, errNodeBehind) || errors.Is(err, client.ErrWrongNetwork)
}

func (p *nodePoll[Result]) addReply(reply nodeReply[Result]) {
	p.pendingIndexes = slices.DeleteFunc(p.pendingIndexes, func(index int) bool { return index == reply.index })
	switch err := reply.err; {
	case err == nil:
		p.results = append(p.results, reply.result)
	case isNodeFailure(err):
		p.failures = append(p.failures, err)
	default:
		p.refusals = append(p.refusals, err)
	}
}

func (p *nodePoll[Result]) isComplete() bool {
	return len(p.results)+len(p.refusals)+len(p.failures) == len(p.group.members)
}

// findMostConfirmedResult also returns the number of nodes that gave the result.
func (p *nodePoll[Result]) findMostConfirmedResult() (selected Result, maxCount int) {
	for _, result := range p.results {
		confirming := slices.DeleteFunc(slices.Clone(p.results), func(other Result) bool { return p.isEqual != nil && !p.isEqual(result, other) })
		if len(confirming) > maxCount {
			selected, maxCount = result, len(confirming)
		}
	}
	return selected, maxCount
}

func (p *nodePoll[Result]) hasHonestResult() bool {
	_, count := p.findMostConfirmedResult()
	return count > p.group.countToleratedLiars()
}

func (p *nodePoll[Result]) hasHonestRefusal() bool {
	return len(p.refusals) > p.group.countToleratedLiars()
}

// waitForReplies asks all members. It waits for the slowest as long again as an honest answer took.
func (p *nodePoll[Result]) waitForReplies(ctx context.Context, needsHonestResult bool) {
	p.startRequests(ctx, len(p.group.members))
	var timeout <-chan time.Time
	for startTime, isDecided := time.Now(), false; !p.isComplete(); {
		hasTooFewNodes := needsHonestResult && len(p.group.members)-len(p.refusals)-len(p.failures) <= p.group.countToleratedLiars()
		if !isDecided && (p.hasHonestResult() || hasTooFewNodes || (!needsHonestResult && (p.hasHonestRefusal() || p.awaitsOnlySilentMembers()))) {
			timeout, isDecided = time.After(remainingRepliesTimeout+time.Since(startTime)), true
		} else if timeout == nil && !needsHonestResult && len(p.results)+len(p.refusals) > 0 {
			timeout = time.After(confirmationTimeout)
		}
		select {
		case reply := <-p.replies:
			p.addReply(reply)
		case <-timeout:
			if !isDecided {
				for _, index := range p.pendingIndexes {
					p.group.markSilent(ctx, index)
				}
			}
			return
		}
	}
}

// awaitsOnlySilentMembers is false before the first answer.
func (p *nodePoll[Result]) awaitsOnlySilentMembers() bool {
	return len(p.results)+len(p.refusals) > 0 && !slices.ContainsFunc(p.pendingIndexes, func(index int) bool { return !p.group.isSilent[index].Load() })
}

// getError returns nil if the results outweigh the refusals.
func (p *nodePoll[Result]) getError() error {
	if p.hasHonestResult() || (len(p.results) > 0 && !p.hasHonestRefusal()) {
		return nil
	}
	return p.selectError()
}

// checkConfirmed returns an error that wraps ErrUnconfirmed if all results might come from liars.
func (p *nodePoll[Result]) checkConfirmed() error {
	if p.hasHonestResult() {
		return nil
	}
	return fmt.Errorf("%w (%d, expected %d): %w", ErrUnconfirmed, len(p.results), p.group.countToleratedLiars()+1, p.selectError())
}

// selectError returns the most frequent kind of refusal, joined with those that are as frequent, or else the first failure.
func (p *nodePoll[Result]) selectError() error {
	if len(p.refusals) == 0 {
		return p.failures[max(0, slices.IndexFunc(p.failures, client.IsPruned))]
	}
	getKind := func(err error) string {
		if revert, isRevert := errors.AsType[*RevertError](convertRevert(err)); isRevert {
			return revert.Name
		}
		return err.Error()
	}
	countByKind := make(map[string]int)
	for _, err := range p.refusals {
		countByKind[getKind(err)]++
	}
	var tied []error
	maxCount := slices.Max(slices.Collect(maps.Values(countByKind)))
	for _, err := range p.refusals {
		if kind := getKind(err); countByKind[kind] == maxCount {
			tied, countByKind[kind] = append(tied, err), 0
		}
	}
	if len(tied) == 1 {
		return tied[0]
	}
	return errors.Join(tied...)
}

// QueryAnyNode returns the unverified result of query at one node. If node is a NodeGroup, it skips members
// that fail or stall, and checks a refusal with the others. Calls of query may be concurrent, and outlast the return.
func QueryAnyNode[Result any](ctx context.Context, node Node, query func(context.Context, Node) (Result, error)) (result Result, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := newNodePoll(node, query)
	var timeout <-chan time.Time
	for len(p.refusals) == 0 && !p.isComplete() {
		p.startRequests(ctx, max(1, p.requestCount))
		select {
		case reply := <-p.replies:
			if reply.err == nil {
				p.group.preferredIndex.Store(int64(reply.index))
				return reply.result, nil
			}
			if p.addReply(reply); timeout == nil && client.IsPruned(reply.err) {
				timeout = time.After(confirmationTimeout)
			}
		case <-timeout:
			return result, p.selectError()
		case <-time.After(hedgeDelay):
		}
	}
	p.waitForReplies(ctx, false)
	if err := p.getError(); err != nil {
		return result, err
	}
	return p.results[0], nil
}

// pollNodes returns the results of query at the nodes that answer in time, however few.
func pollNodes[Result any](ctx context.Context, node Node, query func(context.Context, Node) (Result, error)) ([]Result, error) {
	p := runPoll(ctx, node, false, query)
	return p.results, p.getError()
}

func runPoll[Result any](ctx context.Context, node Node, needsHonestResult bool, query func(context.Context, Node) (Result, error)) *nodePoll[Result] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p := newNodePoll(node, query)
	p.waitForReplies(ctx, needsHonestResult)
	return p
}

// CollectAnswers returns the results of query at all nodes of r that answer in time, of which at least
// one is honest. Otherwise its error wraps ErrUnconfirmed. Calls of query are as for QueryAnyNode.
func CollectAnswers[Result any](ctx context.Context, r *Reader, query func(context.Context, *Reader) (Result, error)) ([]Result, error) {
	deployment := r.Deployment
	p := runPoll(ctx, r.node, true, func(ctx context.Context, node Node) (Result, error) { return query(ctx, NewReader(node, deployment)) })
	if err := p.checkConfirmed(); err != nil {
		return nil, err
	}
	return p.results, nil
}

// PollAnswers is CollectAnswers for a caller that must go on with one node. So all results may come from liars.
func PollAnswers[Result any](ctx context.Context, r *Reader, query func(context.Context, *Reader) (Result, error)) ([]Result, error) {
	deployment := r.Deployment
	return pollNodes(ctx, r.node, func(ctx context.Context, node Node) (Result, error) { return query(ctx, NewReader(node, deployment)) })
}
