package anchoring

import (
	"sync"

	"github.com/pinchain/pinchain/internal/anchor/publisher"
	"github.com/pinchain/pinchain/internal/anchor/tracker"
	"github.com/pinchain/pinchain/internal/quorum"
)

// inbox buffers the latest announcements of each validator, so that a flood from one displaces
// only its own. It is safe for concurrent use.
type inbox struct {
	mutex    sync.Mutex
	bySender [][]publisher.Announcement
}

func newInbox(validatorCount int) *inbox {
	return &inbox{bySender: make([][]publisher.Announcement, validatorCount)}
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
