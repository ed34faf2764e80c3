package p2p

import "context"

const (
	// maxUnreadFollowerBytes bounds the messages that precede a follower's next request on a bulk link. A validator reads
	// them in 125 ms, or in 2 s if all its followers send. That is within the lease which those requests renew.
	maxUnreadFollowerBytes = 256 << 10
	// pingServiceID names no service, so a validator of any release refuses the request as soon as it reads it.
	pingServiceID ChannelID = 0
)

// followerWindow holds back the bulk messages of a follower until its validator has read the earlier ones.
type followerWindow struct {
	queue frameQueue
	// unreadBytes counts the messages since the last ping. It belongs to the consumer of queue.
	unreadBytes int
}

// getMessageQueue returns the queue for the one-way messages of l.
func (l *link) getMessageQueue() *frameQueue {
	if l.lane == laneBulk && l.mesh.config.isFollower(l.mesh.config.Self) {
		return &l.window.queue
	}
	return &l.sendQueue
}

func (l *link) releaseMessages(frames []frame) {
	for _, f := range frames {
		if l.window.unreadBytes >= maxUnreadFollowerBytes {
			// A validator drops the response if its own queue is full. The messages then continue after the timeout.
			ctx, cancel := context.WithTimeout(l.ctx, l.mesh.linkTimeout)
			_, _ = l.exchangeFrames(ctx, pingServiceID, nil, 0, nil)
			cancel()
			l.window.unreadBytes = 0
		}
		l.sendQueue.push(f)
		l.window.unreadBytes += max(len(f.body), minFollowerFrameBytes)
	}
}
