package fault

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/testtools/bench/fault/linkproxy"
	"github.com/pinchain/pinchain/internal/testtools/bench/record"
	"github.com/pinchain/pinchain/internal/testtools/bench/scenario"
)

const (
	// simulatorEndpoint stands for every node of the simulator in an edge.
	simulatorEndpoint     = -1
	maxLinkDelay          = time.Minute
	minFeedBytesPerSecond = 10_000
	maxLoss               = 0.9
	// A link with less delay and less loss than these is an ordinary wide-area link, and excuses nothing.
	minCutOffDelay = time.Second
	minCutOffLoss  = 0.05
)

// edge is the traffic from one endpoint to another, whichever of them dialed. An endpoint is a
// validator index or simulatorEndpoint.
type edge struct{ sender, receiver int }

// linkRule applies an impairment to a set of edges.
type linkRule struct {
	edges         map[edge]bool
	newImpairment func() *linkproxy.Impairment
	// effect is recorded for faultyValidators.
	effect           record.Effect
	faultyValidators []int
	// refusedRequesters get no external block from other validators.
	refusedRequesters []int
}

// linkAction is a fault that the proxy applies.
type linkAction interface {
	getRule() linkRule
}

func (r linkRule) getRule() linkRule { return r }

func (r *linkRule) addEdges(senders, receivers []int) {
	if r.edges == nil {
		r.edges = make(map[edge]bool)
	}
	for _, sender := range senders {
		for _, receiver := range receivers {
			if sender != receiver {
				r.edges[edge{sender, receiver}] = true
			}
		}
	}
}

func newBlockedImpairment() *linkproxy.Impairment { return &linkproxy.Impairment{Blocked: true} }

func newRegionRule(s *scenario.Scenario, link scenario.Link) (linkRule, error) {
	rule := linkRule{newImpairment: func() *linkproxy.Impairment {
		return &linkproxy.Impairment{Delay: link.RoundTrip.Duration / 2, Jitter: link.Jitter.Duration / 2}
	}}
	if len(link.Between) != 2 {
		return rule, fmt.Errorf("between is %q, expected two group names", link.Between)
	}
	first, firstErr := s.ListMembers(link.Between[0])
	second, secondErr := s.ListMembers(link.Between[1])
	rule.addEdges(first, second)
	rule.addEdges(second, first)
	return rule, cmp.Or(firstErr, secondErr,
		scenario.CheckRange("round_trip", link.RoundTrip.Duration, 0, maxLinkDelay),
		scenario.CheckRange("jitter", link.Jitter.Duration, 0, maxLinkDelay))
}

// peerLinks selects the links between the validators of a fault and other validators.
type peerLinks struct {
	// Peers is a group, by default all. The validators of the fault are never among the peers.
	Peers string `toml:"peers"`
	// Direction is "inbound" or "outbound" for the validators of the fault, or "both", the default.
	Direction string `toml:"direction"`

	linkRule
}

func (l *peerLinks) selectEdges(s *scenario.Scenario, fault *Fault) error {
	peers, err := s.ListMembers(cmp.Or(l.Peers, scenario.AllGroup))
	if err != nil {
		return fmt.Errorf("peers: %w", err)
	}
	if peers = slices.DeleteFunc(peers, func(index int) bool { return slices.Contains(fault.validators, index) }); len(peers) == 0 {
		return errors.New("peers has no validator outside group")
	}
	if err := checkChoice("direction", cmp.Or(l.Direction, "both"), "both", "inbound", "outbound"); err != nil {
		return err
	}
	if l.Direction != "inbound" {
		l.addEdges(fault.validators, peers)
	}
	if l.Direction != "outbound" {
		l.addEdges(peers, fault.validators)
	}
	// Without the smaller side, all validators are connected.
	if l.faultyValidators = fault.validators; len(peers) < len(fault.validators) {
		l.faultyValidators = peers
	}
	fault.requireEvidence(impairedByteCount, 1)
	return nil
}

// cut holds all data without closing a connection.
type cut struct{ peerLinks }

func (a *cut) prepareFault(s *scenario.Scenario, fault *Fault) error {
	a.newImpairment, a.effect = newBlockedImpairment, record.EffectUnreachable
	return a.selectEdges(s, fault)
}

// lossyLink loses segments, delays them, or both.
type lossyLink struct {
	peerLinks
	Loss  float64           `toml:"loss"`
	Delay scenario.Duration `toml:"delay"`
}

func (a *lossyLink) prepareFault(s *scenario.Scenario, fault *Fault) error {
	if a.Loss == 0 && a.Delay.Duration == 0 {
		return errors.New("loss or delay is required")
	}
	if a.Loss >= minCutOffLoss || a.Delay.Duration >= minCutOffDelay {
		a.effect = record.EffectUnreachable
	}
	a.newImpairment = func() *linkproxy.Impairment { return &linkproxy.Impairment{Loss: a.Loss, Delay: a.Delay.Duration} }
	return cmp.Or(a.selectEdges(s, fault), scenario.CheckRange("loss", a.Loss, 0, maxLoss), scenario.CheckRange("delay", a.Delay.Duration, 0, maxLinkDelay))
}

// silentFeed holds all data between the observers and the simulator.
type silentFeed struct{ linkRule }

func (a *silentFeed) prepareFault(_ *scenario.Scenario, fault *Fault) error {
	a.newImpairment, a.effect, a.faultyValidators = newBlockedImpairment, record.EffectFeedLoss, fault.validators
	a.addEdges([]int{simulatorEndpoint}, fault.validators)
	a.addEdges(fault.validators, []int{simulatorEndpoint})
	fault.requireEvidence(impairedByteCount, 1)
	return nil
}

// slowFeed limits the bandwidth from each node of the simulator to each observer.
type slowFeed struct {
	BytesPerSecond int `toml:"bytes_per_s"`
	// RefuseBodies keeps the observers from bypassing their slow peers through other validators.
	RefuseBodies bool `toml:"refuse_bodies"`

	linkRule
}

func (a *slowFeed) prepareFault(s *scenario.Scenario, fault *Fault) error {
	if float64(a.BytesPerSecond)*s.External.BlockInterval.Seconds() < wire.MaxBlockPayload {
		a.effect, a.faultyValidators = record.EffectFeedLoss, fault.validators
	}
	a.newImpairment = func() *linkproxy.Impairment { return &linkproxy.Impairment{BytesPerSecond: a.BytesPerSecond} }
	a.addEdges([]int{simulatorEndpoint}, fault.validators)
	if a.RefuseBodies {
		a.refusedRequesters = fault.validators
	}
	fault.requireEvidence(impairedByteCount, 1)
	return scenario.CheckRange("bytes_per_s", a.BytesPerSecond, minFeedBytesPerSecond, math.MaxInt32)
}

// routeLinks sends through the proxy only the connections that some rule affects. The delays between
// regions apply only to a network on one host: separate hosts have delays of their own.
func (i *Injector) routeLinks() error {
	var regionRules []linkRule
	if len(i.Validators) == i.Schedule.scenario.CountNodes() {
		regionRules = i.Schedule.links
	}
	rules := slices.Clone(regionRules)
	for _, fault := range i.Schedule.faults {
		if action, isLinkAction := fault.action.(linkAction); isLinkAction {
			rules = append(rules, action.getRule())
		}
	}
	for _, validator := range i.Validators {
		config := &validator.Config
		addressLists := []*[]string{&config.Validators.PeerAddresses, &config.External.Peers}
		if validator.CometBFT != nil {
			addressLists = append(addressLists, &validator.CometBFT.PeerAddresses)
		}
		for _, addresses := range addressLists {
			*addresses = slices.Clone(*addresses)
			for position := range *addresses {
				dialed := edge{validator.Index, position}
				if addresses == &config.External.Peers {
					dialed.receiver = simulatorEndpoint
				}
				if err := i.routeAddress(rules, dialed, &(*addresses)[position]); err != nil {
					return err
				}
			}
		}
	}
	for _, rule := range regionRules {
		i.updateDirections(rule, rule.newImpairment(), (*linkproxy.Direction).AddImpairment)
	}
	return nil
}

// routeAddress replaces address with that of a new route, if one of rules affects dialed or its reverse.
func (i *Injector) routeAddress(rules []linkRule, dialed edge, address *string) error {
	reverse := edge{dialed.receiver, dialed.sender}
	if !slices.ContainsFunc(rules, func(rule linkRule) bool { return rule.edges[dialed] || rule.edges[reverse] }) {
		return nil
	}
	route, err := i.proxy.AddRoute(*address)
	if err != nil {
		return err
	}
	*address = route.Address
	i.directions[dialed] = append(i.directions[dialed], &route.Outbound)
	i.directions[reverse] = append(i.directions[reverse], &route.Inbound)
	return nil
}

func (i *Injector) updateDirections(rule linkRule, impairment *linkproxy.Impairment, update func(*linkproxy.Direction, *linkproxy.Impairment)) {
	for affected := range rule.edges {
		for _, direction := range i.directions[affected] {
			update(direction, impairment)
		}
	}
}

func (r *faultRun) impairLinks(ctx context.Context, rule linkRule) error {
	impairment := rule.newImpairment()
	r.updateDirections(rule, impairment, (*linkproxy.Direction).AddImpairment)
	err := errors.Join(r.setRefusedRequesters(rule, rule.refusedRequesters), r.waitForEnd(ctx), r.setRefusedRequesters(rule, nil))
	r.updateDirections(rule, impairment, (*linkproxy.Direction).RemoveImpairment)
	r.addEvidence(impairedByteCount, int(impairment.CountImpairedBytes()))
	return err
}

// setRefusedRequesters passes indexes to every local validator, if rule refuses bodies.
func (r *faultRun) setRefusedRequesters(rule linkRule, indexes []int) (err error) {
	if rule.refusedRequesters == nil {
		return nil
	}
	for _, controller := range r.controllers {
		err = errors.Join(err, controller.SetRefusedRequesters(indexes))
	}
	return err
}
