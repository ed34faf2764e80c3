package mempool

import (
	"math"
	"time"
)

const (
	// minPacedRate is the number of recoveries a second, for each core, that continue in any backlog. With their replies
	// they take about 3% of the cores.
	minPacedRate = 200
	// pacerTimeConstant is that of the mean rate, and the time after a backlog in which the limit grows by that rate.
	pacerTimeConstant = 700 * time.Millisecond
	// pacerBurst is the time for which an unused limit is saved.
	pacerBurst = 30 * time.Millisecond
)

// pacer limits the rate of recoveries to half of their recent mean while execution has a backlog. Afterwards the limit starts
// at that mean and grows without bound. A transaction reaches execution several blocks after its recovery, so a queue that
// was released at once would cause the next backlog.
type pacer struct {
	minRate float64
	// meanRate is in recoveries a second.
	meanRate, tokenCount float64
	updatedAt, backlogAt time.Time
}

func (p *pacer) getRate() float64 { return max(p.meanRate, p.minRate) }

// takeToken reports whether a recovery may start.
func (p *pacer) takeToken(now time.Time, hasBacklog bool) bool {
	elapsed := now.Sub(p.updatedAt).Seconds()
	p.updatedAt = now
	p.meanRate *= math.Exp(-elapsed / pacerTimeConstant.Seconds())
	limit := p.getRate() * (1 + now.Sub(p.backlogAt).Seconds()/pacerTimeConstant.Seconds())
	if hasBacklog {
		p.backlogAt, limit = now, max(p.meanRate/2, p.minRate)
	}
	if p.tokenCount = min(p.tokenCount+limit*elapsed, max(limit*pacerBurst.Seconds(), 1)); p.tokenCount < 1 {
		return false
	}
	p.tokenCount--
	p.meanRate += 1 / pacerTimeConstant.Seconds()
	return true
}
