package p2p

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// maxRequestsPerPeer bounds the open requests in each direction between two validators.
	maxRequestsPerPeer = 4
	// maxConcurrentServes bounds the Serve calls of one service. Further requests wait in fairSlots.
	maxConcurrentServes = 16
	// requestTimeout frees the slot of a request that the peer never answers.
	requestTimeout = 30 * time.Second
	// maxTimeoutPeriods bounds the multiple of requestTimeout for which a request stays open. A fetch asks as many peers.
	maxTimeoutPeriods = 8
	// maxFailureBytes bounds the error text in a response.
	maxFailureBytes = 256
)

// ServiceConfig describes one kind of request and reply, carried in the bulk lane.
// All validators use the same values.
type ServiceConfig struct {
	ID              ChannelID
	MaxRequestBytes int
	MaxReplyBytes   int
	// IsOpenToFollowers lets Serve see the indexes of followers, which are outside the validator set.
	IsOpenToFollowers bool
	// IsServedByFollowers lets a validator send requests to its followers.
	IsServedByFollowers bool
	// Serve runs concurrently. It must not modify a reply after returning it. The peer receives
	// the text of an error.
	Serve func(from quorum.ValidatorIndex, request []byte) ([]byte, error)
}

// Service sends one kind of request. It is safe for concurrent use.
type Service struct {
	mesh          *Mesh
	config        ServiceConfig
	serveSlots    *fairSlots
	corruptionLog rate.Sometimes
}

// OpenService registers a service. It panics if config.ID is already a service.
func (m *Mesh) OpenService(config ServiceConfig) *Service {
	if m.services[config.ID] != nil {
		panic(fmt.Sprintf("service %d is already open", config.ID))
	}
	if wrap := m.config.Hooks.WrapService; wrap != nil {
		wrap(&config)
	}
	m.services[config.ID] = &Service{
		mesh: m, config: config, serveSlots: newFairSlots(maxConcurrentServes), corruptionLog: rate.Sometimes{Interval: time.Minute},
	}
	return m.services[config.ID]
}

// Request returns the reply of validator to, which the caller must verify. It retains request.
// Every failure of the peer or the link, and the end of ctx, wraps errkind.ErrUnavailable.
func (s *Service) Request(ctx context.Context, to quorum.ValidatorIndex, request []byte) ([]byte, error) {
	if len(request) > s.config.MaxRequestBytes {
		return nil, errkind.Invalidf("request to service %d has %d bytes, expected at most %d", s.config.ID, len(request), s.config.MaxRequestBytes)
	}
	link := s.mesh.getLink(to, laneBulk)
	if link == nil || !link.peer.permitsService(s.config.ID) {
		return nil, errkind.Unavailablef("validator %d is not connected", to)
	}
	response, err := s.exchangeFrames(ctx, link, request)
	switch {
	case err != nil:
		return nil, errkind.Unavailablef("request to validator %d: %w", to, err)
	case response.kind == frameBusy:
		return nil, errkind.Unavailablef("validator %d is busy", to)
	case response.kind == frameFailure:
		return nil, errkind.Unavailablef("validator %d refused the request: %q", to, response.body)
	}
	return response.body, nil
}

func (s *Service) exchangeFrames(ctx context.Context, link *link, request []byte) (frame, error) {
	timeouts := time.NewTicker(requestTimeout)
	defer timeouts.Stop()
	slotCtx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := link.peer.requestSlots.Acquire(slotCtx, 1); err != nil {
		return frame{}, err
	}
	defer link.peer.requestSlots.Release(1)
	return link.exchangeFrames(ctx, s.config.ID, request, s.config.MaxReplyBytes, timeouts.C)
}

// exchangeFrames fails at the first tick of timeouts, which may be nil. While l is one of n links that are transferring
// a response, it waits for n ticks, because they may share this node's bandwidth.
func (l *link) exchangeFrames(ctx context.Context, id ChannelID, request []byte, maxReplyBytes int, timeouts <-chan time.Time) (frame, error) {
	open := &openRequest{maxReplyBytes: maxReplyBytes, response: make(chan frame, 1)}
	requestID := l.requests.addRequest(open)
	defer l.requests.removeRequest(requestID)
	if !l.sendQueue.push(newFrame(frameRequest, id, requestID, request)) && l.ctx.Err() == nil {
		return frame{}, errSendQueueFull
	}
	for periodCount := int32(1); ; periodCount++ {
		select {
		case response := <-open.response:
			return response, nil
		case <-l.ctx.Done():
			// The cause is quoted, not wrapped: its kind describes the link and not this request.
			return frame{}, fmt.Errorf("link closed: %s", context.Cause(l.ctx).Error())
		case <-ctx.Done():
			return frame{}, ctx.Err()
		case <-timeouts:
			if !l.isReceivingResponse.Load() || periodCount >= min(l.mesh.receivingLinkCount.Load(), maxTimeoutPeriods) {
				return frame{}, context.DeadlineExceeded
			}
		}
	}
}

// IsReceivingResponse reports whether a response of any service has partly arrived from a peer.
func (m *Mesh) IsReceivingResponse(from quorum.ValidatorIndex) bool {
	link := m.getLink(from, laneBulk)
	return link != nil && link.isReceivingResponse.Load()
}

// serveRequest returns the kind and body of the response.
func (s *Service) serveRequest(link *link, request []byte) (frameKind, []byte) {
	// A peer that does not read its replies must not make this node compute more of them.
	if link.sendQueue.isFull() || !s.serveSlots.acquireSlot(link.ctx, link.peer.index) {
		return frameBusy, nil
	}
	defer s.serveSlots.releaseSlot()
	reply, err := s.config.Serve(link.peer.index, request)
	if err == nil && len(reply) > s.config.MaxReplyBytes {
		err = fmt.Errorf("reply has %d bytes, expected at most %d", len(reply), s.config.MaxReplyBytes)
	}
	if errors.Is(err, errkind.ErrCorrupt) {
		// The text names local paths, which are for the operator and not for the peer.
		s.corruptionLog.Do(func() {
			s.mesh.config.Logger.Error("a peer's request read corrupt data", "service", s.config.ID, "error", err)
		})
		err = errkind.ErrCorrupt
	}
	if err != nil {
		text := err.Error()
		return frameFailure, []byte(text[:min(len(text), maxFailureBytes)])
	}
	return frameReply, reply
}

func (l *link) receiveRequest(header frameHeader) error {
	service := l.mesh.services[header.channel]
	if service == nil || l.lane != laneBulk || !l.peer.permitsService(header.channel) || !l.permitsPeer(service.config.IsOpenToFollowers, service.config.IsServedByFollowers) {
		l.sendResponse(header, frameFailure, []byte("unknown service"))
		return header.skipBody(l.stream)
	}
	request, err := header.readBody(l.stream, service.config.MaxRequestBytes)
	if err != nil {
		return err
	}
	if !l.peer.serveSlots.TryAcquire(1) {
		l.sendResponse(header, frameBusy, nil)
		return nil
	}
	l.mesh.goroutines.Go(func() {
		kind, body := service.serveRequest(l, request)
		l.limitFollower(l.mesh.followerUpload, len(body))
		l.peer.serveSlots.Release(1) // First, because the response permits the peer's next request.
		l.sendResponse(header, kind, body)
	})
	return nil
}

func (l *link) sendResponse(request frameHeader, kind frameKind, body []byte) {
	if !l.sendQueue.push(newFrame(kind, request.channel, request.requestID, body)) {
		l.sendQueue.push(newFrame(frameBusy, request.channel, request.requestID, nil))
	}
}

func (l *link) receiveResponse(header frameHeader) error {
	if l.lane == laneBulk { // A peer must not count twice.
		l.isReceivingResponse.Store(true)
		defer l.isReceivingResponse.Store(false)
		l.mesh.receivingLinkCount.Add(1)
		defer l.mesh.receivingLinkCount.Add(-1)
	}
	request := l.requests.removeRequest(header.requestID)
	if request == nil {
		return header.skipBody(l.stream) // The request was canceled.
	}
	maxBytes := maxFailureBytes
	if header.kind == frameReply {
		maxBytes = request.maxReplyBytes
	}
	body, err := header.readBody(l.stream, maxBytes)
	if err == nil {
		request.response <- frame{header, body}
	}
	return err
}

type openRequest struct {
	maxReplyBytes int
	response      chan frame
}

// requestTable holds the requests of one link that await a response.
type requestTable struct {
	mutex  sync.Mutex
	lastID uint32
	byID   map[uint32]*openRequest
}

func (t *requestTable) addRequest(request *openRequest) (requestID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byID == nil {
		t.byID = make(map[uint32]*openRequest)
	}
	t.lastID++
	t.byID[t.lastID] = request
	return t.lastID
}

// removeRequest returns nil if requestID is not open.
func (t *requestTable) removeRequest(requestID uint32) *openRequest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	request := t.byID[requestID]
	delete(t.byID, requestID)
	return request
}
