package simplex

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxBufferedRecords is how many certificates and blocks wait for a vote to share its fsync.
	maxBufferedRecords = 64
	// pruneStepViews is the least number of views in one range deletion.
	pruneStepViews = 16
)

// logBatch is one write to the log, with the messages that must not leave before its fsync.
type logBatch struct {
	records []Record
	votes   []*Vote
	// proposal holds the messages of this validator's proposal, which contain its notarize vote.
	proposal []Effect
}

// logBuffer groups the records that arise during one write into the next.
type logBuffer struct {
	next logBatch
	// writing is the batch of the incomplete WriteLog, or nil.
	writing        *logBatch
	writeStartedAt time.Duration
	// Records below obsoleteBelow may be deleted, and those below prunedBelow have been.
	obsoleteBelow, prunedBelow View
	// writtenStatus is the status at the last WriteLog, or at the start.
	writtenStatus LogStatus

	// isAnnouncementDue is set after a certificate of a leader change. The latest certificates travel
	// with the next votes, or alone if no vote is waiting.
	isAnnouncementDue bool
}

func (m *Machine) logOwnVote(vote *Vote) {
	m.recordOwnVote(vote)
	m.log.next.records = append(m.log.next.records, Record{Vote: vote})
	m.log.next.votes = append(m.log.next.votes, vote)
	m.scheduleRules()
}

func (m *Machine) logBlock(ref BlockRef, block *Block) {
	if m.blocks[ref] == nil {
		m.blocks[ref] = block
		m.log.next.records = append(m.log.next.records, Record{Block: block})
		m.scheduleRules()
	}
}

// flushLog starts the next write. A block waits for its vote, because verification is faster than a second fsync.
func (m *Machine) flushLog() {
	l, status := &m.log, m.recovery.logStatus
	if status.needsCensus() {
		l.next.records = slices.DeleteFunc(l.next.records, func(record Record) bool { return record.Vote == nil && record.View() < l.obsoleteBelow })
	} else if l.writing == nil && (status != l.writtenStatus || len(l.next.votes) > 0 || len(l.next.records) >= maxBufferedRecords) {
		if l.obsoleteBelow >= l.prunedBelow+pruneStepViews {
			l.prunedBelow = l.obsoleteBelow
		}
		l.writing, l.next, l.writtenStatus = new(l.next), logBatch{}, status
		l.writeStartedAt = m.now
		m.emit(WriteLog{Records: l.writing.records, PruneBelow: l.prunedBelow, HasLostVotes: status == LogLost, HasLostData: m.hasLostData()})
	}
	isVoteWaiting := l.writing != nil && len(l.writing.votes)+len(l.next.votes) > 0
	if l.isAnnouncementDue && !isVoteWaiting {
		m.announceCertificates(nil)
	}
}

func (m *Machine) handleLogSynced() {
	batch := m.log.writing
	m.log.writing = nil
	m.leaders.monitor.RecordSync(m.now - m.log.writeStartedAt)
	m.effects = append(m.effects, batch.proposal...)
	m.sendVotes(batch.votes)
	for _, vote := range batch.votes {
		m.countDurableVote(vote)
	}
	m.scheduleRules()
}

func (m *Machine) countDurableVote(vote *Vote) {
	if vote.View <= m.finalized.View {
		return
	}
	if !vote.Kind.isForBlock() {
		m.resend.durableTermVotes = appendTermVote(m.resend.durableTermVotes, vote)
	}
	m.addVote(m.self, vote)
}

// replayLog accepts records in any order. It ignores the nullifications of single views that release
// 0.1.0 logged: they only forbid finalize votes in term 0, and this release casts none there.
// It also ignores the votes of another key, which the backup of another validator has. lastDelivered may be nil.
func (m *Machine) replayLog(records []Record, lastDelivered *FinalizedBlock) {
	isCurrent := func(ballot Ballot) bool { return ballot.Kind != Nullify || ballot.View.Term() > 0 }
	var votes []*Vote
	for _, record := range records {
		switch {
		case record.Block != nil:
			m.blocks[record.Block.Header.ComputeRef()] = record.Block
		case record.Certificate != nil && isCurrent(record.Certificate.Ballot) && m.needsCertificate(record.Certificate.Ballot):
			m.applyCertificate(record.Certificate)
		case record.Vote != nil && isCurrent(record.Vote.Ballot):
			votes = append(votes, record.Vote)
		}
	}
	if lastDelivered != nil {
		m.restoreFinalizedBlock(lastDelivered)
	}
	// The check of a signature takes a pairing, and a vote below the finalized view affects no later one.
	votes = slices.DeleteFunc(votes, func(vote *Vote) bool { return vote.View >= m.finalized.View && !m.verifyVote(m.self, vote) })
	m.leaders.monitoredTerm, m.recovery.loggedView = m.getTerm(), m.notarized.View
	slices.SortFunc(votes, func(a, b *Vote) int {
		return cmp.Or(cmp.Compare(a.View, b.View), cmp.Compare(a.Height, b.Height), cmp.Compare(a.Kind, b.Kind))
	})
	for _, vote := range votes {
		if vote.Kind.isForBlock() { // First, because the vote of a sole validator completes a certificate.
			m.recovery.loggedView = max(m.recovery.loggedView, vote.View)
		}
		m.recordOwnVote(vote)
		m.countDurableVote(vote)
	}
}

// restoreFinalizedBlock also logs the finalization, because the log is pruned below it.
func (m *Machine) restoreFinalizedBlock(finalized *FinalizedBlock) {
	certificate := finalized.Finalization
	if m.needsCertificate(certificate.Ballot) {
		m.applyCertificate(certificate)
		m.log.next.records = append(m.log.next.records, Record{Certificate: certificate})
	}
	m.logBlock(certificate.BlockRef, finalized.Block)
}
