package anchoring

import (
	"sync"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/pinchain/pinchain/internal/node/anchor/publisher"
	"github.com/pinchain/pinchain/internal/node/anchor/tracker"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// maxReportBytes bounds a message on p2p.ChannelAnchorReport, which is the RLP of a protocol.AnchorClaim.
const maxReportBytes = protocol.MaxAnchorScriptBytes + 64

// inbox buffers the latest announcements and the latest report of each validator, so that a flood from one displaces
// only its own. It is safe for concurrent use.
type inbox struct {
	mutex    sync.Mutex
	bySender [][]publisher.Announcement
	// reports is indexed by sender.
	reports []*protocol.AnchorClaim
}

func newInbox(validatorCount int) *inbox {
	return &inbox{bySender: make([][]publisher.Announcement, validatorCount), reports: make([]*protocol.AnchorClaim, validatorCount)}
}

// addMessage returns errkind.ErrInvalid for a malformed message.
func (i *inbox) addMessage(from quorum.ValidatorIndex, message []byte) error {
	announcement, err := publisher.DecodeAnnouncement(message)
	if err != nil {
		return err
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	queue := i.bySender[from]
	if len(queue) == tracker.MaxAnnouncedScripts {
		queue = queue[1:]
	}
	i.bySender[from] = append(queue, announcement)
	return nil
}

// drainAnnouncements passes each buffered announcement to handle, which must not wait.
func (i *inbox) drainAnnouncements(handle func(quorum.ValidatorIndex, publisher.Announcement)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for from, queue := range i.bySender {
		for _, announcement := range queue {
			handle(quorum.ValidatorIndex(from), announcement)
		}
	}
	clear(i.bySender)
}

// addReport returns errkind.ErrInvalid for a malformed message.
func (i *inbox) addReport(from quorum.ValidatorIndex, message []byte) error {
	var claim protocol.AnchorClaim
	if err := rlp.DecodeBytes(message, &claim); err != nil {
		return errkind.Invalidf("decode anchor report: %w", err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.reports[from] = &claim
	return nil
}

func (i *inbox) takeReports() (reports []tracker.Report) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for from, claim := range i.reports {
		if claim != nil {
			reports = append(reports, tracker.Report{From: quorum.ValidatorIndex(from), Claim: *claim})
		}
	}
	clear(i.reports)
	return reports
}
