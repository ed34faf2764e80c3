package simplex

const (
	// maxBufferedRecords is how many certificates wait for a vote or a block to share its fsync.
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
	hasBlock bool
}

// logBuffer groups the records that arise during one write into the next.
type logBuffer struct {
	next logBatch
	// writing is the batch of the incomplete WriteLog, or nil.
	writing *logBatch
	// Records below obsoleteBelow may be deleted, and those below prunedBelow have been.
	obsoleteBelow, prunedBelow View

	// unannounced holds the new certificates. They travel with the next votes, which halves the
	// number of messages, or alone if isAnnouncementDue and no vote is waiting.
	unannounced       []*Certificate
	isAnnouncementDue bool
}

func (l *logBuffer) appendCertificate(certificate *Certificate) {
	l.next.records = append(l.next.records, Record{Certificate: certificate})
	l.unannounced = append(l.unannounced, certificate)
	l.unannounced = l.unannounced[max(0, len(l.unannounced)-maxMessageCertificates):]
}

func (m *Machine) logOwnVote(vote *Vote) {
	m.getRound(vote.View).ownVotes[vote.Kind] = vote
	m.log.next.records = append(m.log.next.records, Record{Vote: vote})
	m.log.next.votes = append(m.log.next.votes, vote)
	m.scheduleRules()
}

func (m *Machine) logBlock(ref BlockRef, block *Block) {
	if m.blocks[ref] == nil {
		m.blocks[ref] = block
		m.log.next.records = append(m.log.next.records, Record{Block: block})
		m.log.next.hasBlock = true
		m.scheduleRules()
	}
}

// flushLog starts the next write. A block is written at once, so that its fsync overlaps its verification.
func (m *Machine) flushLog() {
	l := &m.log
	if l.writing == nil && (len(l.next.votes) > 0 || l.next.hasBlock || len(l.next.records) >= maxBufferedRecords) {
		if l.obsoleteBelow >= l.prunedBelow+pruneStepViews {
			l.prunedBelow = l.obsoleteBelow
		}
		l.writing, l.next = new(l.next), logBatch{}
		m.emit(WriteLog{Records: l.writing.records, PruneBelow: l.prunedBelow})
	}
	isVoteWaiting := l.writing != nil && len(l.writing.votes)+len(l.next.votes) > 0
	if l.isAnnouncementDue && !isVoteWaiting {
		m.broadcastVotes(nil)
	}
}

func (m *Machine) handleLogSynced() {
	batch := m.log.writing
	m.log.writing = nil
	m.effects = append(m.effects, batch.proposal...)
	if len(batch.votes) > 0 {
		m.broadcastVotes(batch.votes)
	}
	for _, vote := range batch.votes {
		if vote.View > m.finalized.View {
			m.addVote(m.self, vote)
		}
	}
	m.scheduleRules()
}

func (m *Machine) broadcastVotes(votes []*Vote) {
	m.emit(Broadcast{m.buildUpdate(m.log.unannounced, votes)})
	m.log.unannounced, m.log.isAnnouncementDue = nil, false
}

// replayLog derives the view from the highest certificates, so the order of records is irrelevant.
func (m *Machine) replayLog(records []Record) {
	for _, record := range records {
		if record.Certificate != nil {
			m.applyCertificate(record.Certificate)
		} else if record.Block != nil {
			m.blocks[record.Block.Header.ComputeRef()] = record.Block
		}
	}
	for _, record := range records {
		if vote := record.Vote; vote != nil {
			m.getRound(vote.View).ownVotes[vote.Kind] = vote
			m.addVote(m.self, vote)
		}
	}
	m.advanceView()
}
