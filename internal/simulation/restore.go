package simulation

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// backupPeriod is the simulated time in which RunRestoreSeed takes backups.
	backupPeriod = 15 * time.Second
	// censusTimeout covers the catch-up from the oldest backup, and a simplex.ReportCensus after it.
	censusTimeout = 45 * time.Second
	// maxRetainedBlocks is that of a pruning node.
	maxRetainedBlocks = 10
)

// backup is a copy of the disk of the host with key.
type backup struct {
	*disk
	key keyID
}

// RestoreOutcome counts what the operators of RunRestoreSeed met.
type RestoreOutcome struct {
	RefusedBackupCount, DiscardedLogCount, AbsentCount int
	// IsRepeated is set if validators waited for a pruned backup, and were restored from it.
	IsRepeated bool
}

// RunRestoreSeed starts a new network with unused keys, and takes backups under random faults. It then replaces every disk by a random
// backup, and starts the validators in a random order. The operators do only what the command and the log tell them.
// The network must resume, and keep every block of the newest restored backup.
func RunRestoreSeed(seed uint64, trace io.Writer) (outcome RestoreOutcome, err error) {
	s := New(drawConfig(seed, []int{4, 4, 7, 1, 2, 3, 5, 10}[seed%8], trace))
	for _, h := range s.hosts {
		s.crashHost(h)
		h.disk.logStatus = simplex.LogUnused
	}
	s.startInRandomOrder(s.hosts)
	if err := s.requireProgress(s.hosts); err != nil {
		return outcome, fmt.Errorf("at the first start: %w", err)
	}
	backups, err := s.takeBackups()
	if err != nil {
		return outcome, err
	}
	hosts := shuffleElements(s.random, s.hosts)
	if s.random.IntN(3) == 0 {
		outcome.AbsentCount = s.random.IntN(len(hosts) - s.network.ValidatorSet.Quorum() + 1)
	}
	restored := s.selectBackups(hosts[outcome.AbsentCount:], backups, &outcome)
	s.restoreNetwork(hosts[:outcome.AbsentCount], restored)
	present := hosts[outcome.AbsentCount:]
	if err := s.runUntil(censusTimeout, func() error { return s.checkCensusEnded(present) }); s.violation != nil {
		return outcome, err
	} else if err != nil {
		outcome.IsRepeated = true
		if err := s.followCensusReports(restored); err != nil {
			return outcome, err
		}
	}
	s.offerSnapshot(present)
	return outcome, s.requireProgress(present)
}

// offerSnapshot lets hosts skip the pruned blocks if f+1 of them can sign a snapshot, by serving those blocks again.
func (s *Simulation) offerSnapshot(hosts []*host) {
	prunedHeight := slices.MaxFunc(hosts, func(a, b *host) int { return cmp.Compare(a.disk.prunedHeight, b.disk.prunedHeight) }).disk.prunedHeight
	signers := slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return h.disk.getHeight() < prunedHeight })
	if len(signers) >= s.network.ValidatorSet.WeakQuorum() {
		for _, h := range hosts {
			h.disk.prunedHeight = 0
		}
	}
}

func (s *Simulation) startInRandomOrder(hosts []*host) {
	limit := drawElement(s.random, 0, time.Second, 12*time.Second)
	for _, h := range hosts {
		h.process = nil
		h.pausedUntil = s.now + s.drawDuration(limit)
		s.scheduleAfter(h.pausedUntil-s.now, func() {
			s.startHost(h)
			s.connectHost(h)
		})
	}
}

// takeBackups copies running, stalled and recovering validators. Some copies get the form of a follower's or a pruning node's.
func (s *Simulation) takeBackups() (backups []backup, err error) {
	for _, h := range s.hosts {
		h.isHealed = false
		backups = append(backups, backup{h.disk.clone(), h.key})
	}
	for end := s.now + backupPeriod; s.now < end; s.injectFault() {
		if err := s.RunFor(s.drawDuration(2 * backupPeriod / faultsPerRun)); err != nil {
			return nil, err
		}
		h := drawElement(s.random, s.hosts...)
		copied := h.disk.clone()
		switch s.random.IntN(8) {
		case 0: // A follower has no log.
			copied.log = nil
		case 1: // That of an earlier release has no archive either.
			copied.log = nil
			clear(copied.archive)
		case 2, 3, 4:
			copied.prunedHeight = copied.getHeight() - min(copied.getHeight(), 1+protocol.Height(s.random.IntN(maxRetainedBlocks)))
		}
		backups = append(backups, backup{copied, h.key})
	}
	return backups, nil
}

// selectBackups gives all hosts one backup, or each its own draw. After a refusal it draws another.
func (s *Simulation) selectBackups(hosts []*host, backups []backup, outcome *RestoreOutcome) map[keyID]backup {
	selected, isShared := make(map[keyID]backup), s.random.IntN(2) == 0
	for _, h := range hosts {
		for selected[h.key].disk == nil {
			candidate := drawElement(s.random, backups...)
			if first, isSelected := selected[hosts[0].key]; isShared && isSelected {
				candidate = first
			}
			candidate.disk = candidate.clone()
			keepsLog, err := simplex.PlanResumption(candidate.log, candidate.getHeight(), candidate.archive[candidate.getHeight()].Finalization != nil)
			if err != nil {
				outcome.RefusedBackupCount++
				continue
			}
			if !keepsLog {
				candidate.log = nil
				outcome.DiscardedLogCount++
			}
			selected[h.key] = candidate
		}
	}
	return selected
}

// restoreNetwork discards all that happened after the restored backups, also in the checker.
func (s *Simulation) restoreNetwork(absent []*host, restored map[keyID]backup) {
	s.removeFaults()
	s.queue = taskQueue{} // It has the messages in flight, and the pending restarts.
	s.mineExternalBlocks()
	var absentPeers []quorum.ValidatorIndex
	for _, h := range absent {
		s.crashHost(h)
		absentPeers = append(absentPeers, h.index)
	}
	var newestHeight protocol.Height
	var present []*host
	s.checker.forgetVotes()
	for _, key := range slices.Sorted(maps.Keys(restored)) {
		h := s.hosts[key]
		s.restoreHost(h, restored[key], absentPeers)
		present, newestHeight = append(present, h), max(newestHeight, h.disk.getHeight())
	}
	s.history.chain = s.history.chain[:newestHeight]
	s.external.isSplit = false
	s.startInRandomOrder(present)
}

func (s *Simulation) restoreHost(h *host, source backup, absentPeers []quorum.ValidatorIndex) {
	s.writeTrace("%s is restored from a backup of validator %d at height %d, pruned up to %d", h, source.key, source.getHeight(), source.prunedHeight)
	h.disk, h.hasLostDisk, h.isHealed = source.clone(), true, true
	h.disk.logStatus, h.disk.absentPeers = simplex.LogPermitted, absentPeers
	s.checker.recallDisk(h, source.key == h.key)
}

func (s *Simulation) checkCensusEnded(hosts []*host) error {
	for _, h := range hosts {
		if h.disk.logStatus == simplex.LogPermitted {
			return fmt.Errorf("%s waits for other validators", h)
		}
	}
	return nil
}

// followCensusReports restores each waiting validator from the backup of the validator that its report names.
func (s *Simulation) followCensusReports(restored map[keyID]backup) error {
	for _, h := range s.listHosts(func(h *host) bool { return h.process != nil && h.disk.logStatus == simplex.LogPermitted }) {
		report := h.process.census
		if len(report.SilentPeers) > 0 || len(report.PeersAhead) == 0 {
			return fmt.Errorf("%s waits with the report %+v, although all validators have started", h, report)
		}
		if !slices.ContainsFunc(slices.Collect(maps.Values(restored)), func(b backup) bool { return b.prunedHeight > h.disk.getHeight() }) {
			return fmt.Errorf("%s waits with the report %+v, although no backup is pruned above its height", h, report)
		}
		s.restoreHost(h, restored[report.FindNewestPeer().Peer], h.disk.absentPeers)
		s.restartHost(h, 0)
	}
	return nil
}

// forgetVotes keeps only the headers, which are facts about digests.
func (c *checker) forgetVotes() {
	c.certified, c.voteCounts = newBallotSet(), make(map[simplex.Ballot]int)
	for index := range c.ballots {
		c.ballots[index] = newBallotSet()
	}
}

// recallDisk records the certificates on the disk of h, and its votes if they are of its key.
func (c *checker) recallDisk(h *host, hasOwnVotes bool) {
	recallCertified := func(ballot simplex.Ballot) {
		if !c.certified.containsBallot(ballot) {
			c.certified.addBallot(ballot)
		}
		c.voteCounts[ballot] = max(c.voteCounts[ballot], c.quorumSize)
	}
	recallCertificate := func(certificate *simplex.Certificate) {
		recallCertified(certificate.Ballot)
		if certificate.Kind == simplex.Finalize {
			recallCertified(simplex.Ballot{Kind: simplex.Notarize, BlockRef: certificate.BlockRef})
		}
	}
	for _, height := range slices.Sorted(maps.Keys(h.disk.archive)) {
		if finalization := h.disk.archive[height].Finalization; finalization != nil {
			recallCertificate(finalization)
		}
	}
	for _, record := range h.disk.log {
		if record.Certificate != nil {
			recallCertificate(record.Certificate)
		} else if record.Vote != nil && hasOwnVotes && !c.ballots[h.index].containsBallot(record.Vote.Ballot) {
			c.ballots[h.index].addBallot(record.Vote.Ballot)
			if c.voteCounts[record.Vote.Ballot]++; c.voteCounts[record.Vote.Ballot] == c.quorumSize {
				recallCertified(record.Vote.Ballot)
			}
		}
	}
}
