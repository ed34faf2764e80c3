package custodian

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

// Each round uses one node, so that no node can suppress what another reports. The nodes share the custodian's time:
// a round that exceeds roundTimeSlice ends after its current step, and its node is then skipped for as long as the round took.
const roundTimeSlice = 5 * time.Second

const (
	announcementTask = "announce payouts"
	historyTask      = "scan earlier blocks for new accounts"
	registrationTask = "list registered accounts"
)

// turn is a node's position in that schedule.
type turn struct {
	// nextStepIndex is the step at which the node's next round starts, so that a slow node also reaches the last one.
	nextStepIndex int
	// resumeTime is the time before which the node is skipped, unless every other one is skipped for longer.
	resumeTime time.Time
}

// runRound runs the tasks with the next node. It returns an error only for a local failure.
func (c *custodian) runRound(ctx context.Context) error {
	url := c.selectNode()
	c.runTasks(ctx, session{nodeProgress: c.progressByURL[url], url: url})
	c.publishStatus()
	if !c.hasUnsavedFees {
		return nil
	}
	c.hasUnsavedFees = false
	return c.saveState()
}

// selectNode returns the next URL whose node is not skipped, or else the one that resumes first.
func (c *custodian) selectNode() string {
	now := time.Now()
	limit := c.progressByURL[c.RPCURLs[0]].resumeTime
	for _, progress := range c.progressByURL {
		if progress.resumeTime.Before(limit) {
			limit = progress.resumeTime
		}
	}
	for {
		url := c.RPCURLs[c.roundCount%len(c.RPCURLs)]
		c.roundCount++
		if resumeTime := c.progressByURL[url].resumeTime; !resumeTime.After(now) || !resumeTime.After(limit) {
			return url
		}
	}
}

// round runs tasks in one session, and records their outcomes.
type round struct {
	*custodian
	session session
	// isNodeSilent is set after a failed probe. A task can also time out for its backlog, a signer or an external peer.
	isNodeSilent bool
}

func (c *custodian) runTasks(ctx context.Context, s session) {
	r, startTime := &round{custodian: c, session: s}, time.Now()
	hasExceededSlice := func() bool { return len(c.RPCURLs) > 1 && time.Since(startTime) >= c.timeSlice }
	defer func() {
		if hasExceededSlice() {
			s.resumeTime = time.Now().Add(time.Since(startTime))
		}
	}()
	if !r.runTask(ctx, "connect", dialTimeout, r.connectNode) {
		return
	}
	defer r.session.node.Close()
	// Payouts are listed before the scan, so that a scan of old blocks recognizes their payments.
	if !r.runTask(ctx, "list payouts", taskTimeout, r.listPayouts) && len(r.session.newPayouts) == 0 {
		return
	}
	// So are the accounts at the first scan, which then needs no search for their deposits.
	if r.state.Cursor.Height <= r.Network.External.Pin().Height {
		r.runTask(ctx, registrationTask, taskTimeout, r.listRegistrations)
	}
	scanStartTime := time.Now()
	r.session.tip = c.scanChain(ctx)
	startTime = startTime.Add(time.Since(scanStartTime)) // The scan does not use the node.
	for steps := r.listSteps(ctx); ; {
		steps[s.nextStepIndex]()
		s.nextStepIndex = (s.nextStepIndex + 1) % len(steps)
		if s.nextStepIndex == 0 || r.isNodeSilent || hasExceededSlice() {
			return
		}
	}
}

// listSteps returns the steps that follow the scan, in order. A round can end between any two.
func (r *round) listSteps(ctx context.Context) []func() {
	type task = func(context.Context, session) error
	newStep := func(name string, run task) func() {
		return func() { r.runTask(ctx, name, taskTimeout, run) }
	}
	requireScan := func(step func()) func() {
		return func() {
			if r.session.tip != nil {
				step()
			}
		}
	}
	return []func(){
		requireScan(newStep("resolve anchors", func(ctx context.Context, s session) error { return r.tracker.AdvanceAnchors(ctx, s.url, s.node) })),
		requireScan(newStep(announcementTask, r.announceNewPayouts)),
		requireScan(newStep("verify announcements", r.verifyAnnouncements)),
		requireScan(func() {
			r.runTask(ctx, "send payments", taskTimeout, r.sendPayments)
			r.runTask(ctx, "raise fees", taskTimeout, r.raiseFees)
			r.rebroadcastPayments(r.session)
			r.countPayouts(r.session)
		}),
		requireScan(newStep("record outcomes", r.recordOutcomes)),
		requireScan(newStep("rescan for payments", r.rescanPayments)),
		requireScan(func() {
			r.runTask(ctx, registrationTask, taskTimeout, r.listRegistrations)
			r.runTask(ctx, "search for earlier deposits", taskTimeout, r.searchDeposits)
			r.runTask(ctx, "search for the fee wallet's coins", taskTimeout, r.searchFeeWallet)
			r.runTask(ctx, historyTask, taskTimeout, r.scanHistory)
		}),
		newStep("record block hashes", func(ctx context.Context, s session) error { return r.tracker.RecordBlockHashes(ctx, s.url, s.node) }),
		newStep("read the contract", r.readContractStatus),
		newStep("list positions", r.sweepPositions),
		newStep("audit positions", r.auditPositions),
		requireScan(newStep("check spends", r.checkSpends)),
		newStep("claim deposits", r.claimDeposits),
	}
}

func (r *round) connectNode(ctx context.Context, _ session) (err error) {
	s := &r.session
	if s.node, err = r.Dial(ctx, s.url); err != nil {
		return err
	}
	s.lend = lend.NewClient(s.node, r.Deployment, crypto.ToECDSAUnsafe(r.Key.Serialize()))
	s.lend.CheckQuotesWith(&r.quoteChecker)
	return nil
}

func (r *round) listPayouts(ctx context.Context, _ session) (err error) {
	s := &r.session
	s.firstNewIndex = len(r.state.Payouts)
	if s.pin, err = s.lend.GetPin(ctx); err == nil {
		s.newPayouts, err = r.listNewPayouts(ctx, *s)
	}
	return err
}

func (r *round) runTask(ctx context.Context, name string, timeout time.Duration, task func(context.Context, session) error) (succeeded bool) {
	if r.isNodeSilent {
		return false
	}
	taskCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	url := r.session.url
	stopWatching := r.watchNode(taskCtx, url, cancel)
	err := task(taskCtx, r.session)
	if r.isNodeSilent = stopWatching(); err != nil && r.isNodeSilent {
		err = fmt.Errorf("the node has failed a probe: %w", err)
	}
	if err != nil {
		err = truncatedError{err}
	}
	r.status.recordOutcome(name, r.roundCount, err)
	r.reportFailure(ctx, name+" at "+url, err)
	_, isSignerError := errors.AsType[signerError](err)
	if !r.isNodeSilent && r.session.lend != nil && (errors.Is(err, context.DeadlineExceeded) && !isSignerError || taskCtx.Err() != nil) {
		r.isNodeSilent = !r.probeNode(ctx, url)
	}
	if r.isNodeSilent && ctx.Err() == nil {
		r.logWarning("probe "+url, "the node does not answer; skipping the remaining tasks of its round", "url", url, "failed_task", name)
	}
	return err == nil
}

// watchNode probes the node at url after each timeSlice of a task, and calls cancelTask if that fails, so that another node
// takes over before the task's timeout. stop reports whether it has canceled the task.
func (c *custodian) watchNode(ctx context.Context, url string, cancelTask func()) (stop func() (hasCanceled bool)) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan bool, 1)
	go func() {
		defer close(result)
		for len(c.RPCURLs) > 1 && concurrency.Sleep(ctx, c.timeSlice) {
			if !c.probeNode(ctx, url) && ctx.Err() == nil {
				result <- true
				cancelTask()
			}
		}
	}()
	return func() bool {
		cancel()
		return <-result
	}
}

// probeNode reports whether the node at url answers a dial and a read, each within dialTimeout.
func (c *custodian) probeNode(ctx context.Context, url string) bool {
	dialCtx, cancelDial := context.WithTimeout(ctx, dialTimeout)
	defer cancelDial()
	node, err := c.Dial(dialCtx, url)
	if err != nil {
		return false
	}
	defer node.Close()
	readCtx, cancelRead := context.WithTimeout(ctx, dialTimeout)
	defer cancelRead()
	_, err = lend.NewReader(node, c.Deployment).GetPin(readCtx)
	return !errors.Is(err, context.DeadlineExceeded)
}
