package signer

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend/service"
)

const (
	metricPrefix = "pinchain_signer_"
	// maxSyncAge is the time without a successful round after which that is a problem.
	maxSyncAge = time.Minute
	// limitProblemTime is the time for which a refusal by the ledger is a problem. The custodian asks again within seconds.
	limitProblemTime = 5 * time.Minute
	// maxUnprovableTime is the time for which no announcement may be provable before that is a problem.
	maxUnprovableTime = time.Minute
	// warningInterval is the least time between two logs of the problems.
	warningInterval = time.Minute
)

// status is what the signer last saw.
type status struct {
	externalHeight bitcoin.Height
	// tipTime is the last change of externalHeight, syncTime the last successful round, and limitTime the last refusal by the ledger.
	tipTime, syncTime, limitTime, warningTime time.Time
	maxTipAge                                 time.Duration
	// Each error is the last result of its kind, except that limitErr and recordErr stay.
	syncErr, limitErr, keyStoreErr, recordErr error

	superfinalHeight, dailyOutflow uint64
	// unprovable is a copy of Service.unprovable.
	unprovable     *unprovableSeries
	signatureCount int
}

// unprovableSeries is the requests that failed with ErrUnprovable since the last proven one. It is immutable.
type unprovableSeries struct {
	startTime, lastTime time.Time
	lastErr             error
}

// recordProof takes the result of provePayments.
func (s *Service) recordProof(err error) {
	if err == nil {
		s.unprovable.Store(nil)
	} else if errors.Is(err, ErrUnprovable) {
		series := &unprovableSeries{time.Now(), time.Now(), err}
		if last := s.unprovable.Load(); last != nil {
			series.startTime = last.startTime
		}
		s.unprovable.Store(series)
	}
}

func (s *Service) publishStatus() {
	superfinal, _ := s.tracker.GetSuperfinalAnchor()
	s.status.superfinalHeight, s.status.dailyOutflow = uint64(superfinal.Height), s.ledger.SumCharges()
	s.publishedStatus.Store(new(s.status))
}

func (s *status) listProblems(now time.Time) (problems []string) {
	if age := now.Sub(s.syncTime).Truncate(time.Second); age > maxSyncAge {
		problems = append(problems, fmt.Sprintf("cannot follow the anchors: no round has succeeded for %s: %s", age, service.FormatError(s.syncErr)))
	}
	if age := now.Sub(s.tipTime).Truncate(time.Second); age > s.maxTipAge {
		problems = append(problems, fmt.Sprintf("stale external tip: its age is %s, and the limit is %s", age, s.maxTipAge))
	}
	if now.Sub(s.limitTime) < limitProblemTime {
		problems = append(problems, "refused by the daily limit: "+service.FormatError(s.limitErr))
	}
	if s.keyStoreErr != nil {
		problems = append(problems, "cannot use the key store: "+service.FormatError(s.keyStoreErr))
	}
	if u := s.unprovable; u != nil && u.lastTime.Sub(u.startTime) > maxUnprovableTime && now.Sub(u.lastTime) < limitProblemTime {
		problems = append(problems, "cannot prove announcements: "+service.FormatError(u.lastErr))
	}
	if s.recordErr != nil {
		problems = append(problems, "outdated deployment record: "+service.FormatError(s.recordErr))
	}
	return problems
}

func (s *Service) logProblems() {
	s.status.unprovable = s.unprovable.Load()
	if problems := s.status.listProblems(time.Now()); len(problems) > 0 && time.Since(s.status.warningTime) >= warningInterval {
		s.status.warningTime = time.Now()
		s.Logger.Warn("unhealthy", "problems", strings.Join(problems, "; "))
	}
}

func (s *Service) getReport() service.Report {
	published := *s.publishedStatus.Load()
	published.unprovable = s.unprovable.Load()
	convertBool := map[bool]float64{true: 1}
	return service.Report{Problems: published.listProblems(time.Now()), Metrics: []service.Metric{
		{Name: "sync_age_seconds", Value: time.Since(published.syncTime).Seconds(), Help: "Time since the last round that reached the external peers and a node."},
		{Name: "external_tip_height", Value: float64(published.externalHeight), Help: "Height of the last scanned external block."},
		{Name: "external_tip_age_seconds", Value: time.Since(published.tipTime).Seconds(), Help: "Time since that height changed."},
		{Name: "max_external_tip_age_seconds", Value: published.maxTipAge.Seconds(), Help: "Age above which the external tip is stale on this network."},
		{Name: "superfinal_height", Value: float64(published.superfinalHeight), Help: "Highest local block that is superfinal by the signer's own scan."},
		{Name: "daily_outflow_satoshis", Value: float64(published.dailyOutflow), Help: "Value that the payments of the last 24 hours take out of custody."},
		{Name: "daily_limit_satoshis", Value: float64(s.DailyLimit), Help: "The limit of that value."},
		{Name: "limit_refusing", Value: convertBool[time.Since(published.limitTime) < limitProblemTime], Help: "1 if the limit has refused a payment in the last 5 minutes."},
		{Name: "key_store_failing", Value: convertBool[published.keyStoreErr != nil], Help: "1 if the last request to the key store failed."},
		{Name: "signatures_total", Value: float64(published.signatureCount), Help: "Requests that this process answered with a signature."},
		{Name: "refusals_total", Value: float64(s.refusalCount.Load()), Help: "Requests that this process refused."},
	}}
}
