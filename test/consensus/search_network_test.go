package consensus

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/pinchain/pinchain/internal/node/consensus/dispersal"
	"github.com/pinchain/pinchain/internal/node/consensus/leadership"
	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
	"github.com/pinchain/pinchain/internal/protocol/quorum/quorumtest"
)

const (
	searchValidatorCount = 4
	honestCount          = searchValidatorCount - 1
)

func listPeers(self quorum.ValidatorIndex) []quorum.ValidatorIndex {
	return slices.Delete([]quorum.ValidatorIndex{0, 1, 2, 3}, int(self), int(self)+1)
}

type searchBound struct {
	// viewCounts holds the number of views that may have a block, for each term from 1.
	viewCounts []int
	// silentInputCount limits the inputs of each honest validator that cause no new vote. The others have no limit.
	silentInputCount int
}

func (b searchBound) listViews() (views []simplex.View) {
	for index, count := range b.viewCounts {
		for offset := range simplex.View(count) {
			views = append(views, simplex.GetFirstView(leadership.Term(index+1))+offset)
		}
	}
	return views
}

func (b searchBound) containsView(view simplex.View) bool {
	return slices.Contains(b.listViews(), view)
}

// networkState holds the interned set of votes that each honest validator has sent.
type networkState [honestCount]*big.Int

// search enumerates the network states of three honest machines and one Byzantine validator.
//
// A sent message stays available, so the votes determine the possible inputs. From a network state, a validator may
// send any further vote that it would send after some sequence of those inputs that reproduces its earlier votes.
// This includes every interleaving, loss and duplication of messages, without enumerating the product of the machines' states.
type search struct {
	bound     searchBound
	byzantine quorum.ValidatorIndex
	network   *protocol.Network
	signers   []*quorum.Signer
	codec     *dispersal.Codec

	ballots       []simplex.Ballot
	ballotIndexes map[simplex.Ballot]int
	proposals     map[simplex.BlockRef]*simplex.Proposal
	inputs        map[string]*input
	voteSets      map[string]*big.Int
	localStates   map[uint64]*localState
	initialStates [honestCount]*localState
	// running is the validator of the last transition, which left it in runningState.
	running      *validator
	runningState *localState
	// graphs is indexed by the blocks with an honest vote and the certified ballots.
	graphs map[string]*[honestCount]voteGraph
	// networkStates holds example states of the machines.
	networkStates  map[networkState][honestCount]*localState
	finalizedViews map[simplex.View]bool
}

func newSearch(bound searchBound, byzantine quorum.ValidatorIndex) *search {
	set, signers := quorumtest.NewSet(searchValidatorCount)
	s := &search{
		bound: bound, byzantine: byzantine, network: &protocol.Network{ValidatorSet: set}, signers: signers, codec: dispersal.NewCodec(set),
		ballotIndexes: make(map[simplex.Ballot]int), proposals: make(map[simplex.BlockRef]*simplex.Proposal), inputs: make(map[string]*input),
		voteSets: make(map[string]*big.Int), localStates: make(map[uint64]*localState), graphs: make(map[string]*[honestCount]voteGraph),
		networkStates: make(map[networkState][honestCount]*localState), finalizedViews: make(map[simplex.View]bool),
	}
	path := []*input{s.getCertificateInput(simplex.NewNullifyBallot(1, 1))}
	for index, self := range listPeers(byzantine) {
		s.replayPath(self, path)
		s.initialStates[index] = s.getLocalState(path)
	}
	return s
}

// findViolation searches breadth first, and returns an error with the inputs of each machine at the first unsafe state.
func (s *search) findViolation() error {
	var queue []networkState
	addState := func(machines [honestCount]*localState) {
		state := networkState{machines[0].sentVotes, machines[1].sentVotes, machines[2].sentVotes}
		if _, isVisited := s.networkStates[state]; !isVisited {
			s.networkStates[state], queue = machines, append(queue, state)
		}
	}
	for addState(s.initialStates); len(queue) > 0; queue = queue[1:] {
		machines := s.networkStates[queue[0]]
		graphs, err := s.getVoteGraphs(queue[0])
		if err != nil {
			return fmt.Errorf("safety violation: %w%s", err, formatPaths(machines))
		}
		for index, graph := range graphs {
			successor := machines
			for _, successor[index] = range graph[machines[index].sentVotes] {
				addState(successor)
			}
		}
	}
	return nil
}

func formatPaths(machines [honestCount]*localState) string {
	var text strings.Builder
	for _, state := range machines {
		fmt.Fprintf(&text, "\ninputs of validator %d:", state.self)
		for _, step := range state.path {
			fmt.Fprintf(&text, "\n  %s", step.description)
		}
	}
	return text.String()
}

// getVoteGraphs fails if the certificates that the Byzantine validator can complete in state conflict.
func (s *search) getVoteGraphs(state networkState) (*[honestCount]voteGraph, error) {
	var key big.Int
	var certified []simplex.Ballot
	var votedBlocks []simplex.BlockRef
	for index, ballot := range s.ballots {
		voteCount := int(state[0].Bit(index) + state[1].Bit(index) + state[2].Bit(index))
		if voteCount > 0 && ballot.Kind == simplex.Notarize {
			votedBlocks = append(votedBlocks, ballot.BlockRef)
			key.SetBit(&key, 2*index, 1)
		}
		if voteCount+1 >= s.network.ValidatorSet.Quorum() {
			certified = append(certified, ballot)
			key.SetBit(&key, 2*index+1, 1)
		}
	}
	if graphs := s.graphs[string(key.Bytes())]; graphs != nil {
		return graphs, nil
	}
	if err := s.checkCertificates(certified); err != nil {
		return nil, err
	}
	graphs, inputs := new([honestCount]voteGraph), s.listInputs(votedBlocks, certified)
	for index, initial := range s.initialStates {
		graphs[index] = s.buildVoteGraph(initial, inputs)
	}
	s.graphs[string(key.Bytes())] = graphs
	return graphs, nil
}

func (s *search) checkCertificates(certified []simplex.Ballot) error {
	for _, finalized := range certified {
		if finalized.Kind != simplex.Finalize {
			continue
		}
		s.finalizedViews[finalized.View] = true
		for _, other := range certified {
			switch {
			case other.View < finalized.View:
			case other.Kind == simplex.Nullify:
				if other.FirstNullifiedView() <= finalized.View && finalized.View < other.View {
					return fmt.Errorf("certificate (%s) covers (%s)", formatBallot(other), formatBallot(finalized))
				}
			case s.findAncestor(other.BlockRef, finalized.View) != finalized.BlockRef:
				return fmt.Errorf("certificate (%s) does not extend (%s)", formatBallot(other), formatBallot(finalized))
			}
		}
	}
	return nil
}

// findAncestor returns the last block up to view in the chain that ends with ref.
func (s *search) findAncestor(ref simplex.BlockRef, view simplex.View) simplex.BlockRef {
	for ref.View > view {
		ref = s.proposals[ref].Header.Parent
	}
	return ref
}

func formatRef(ref simplex.BlockRef) string { return fmt.Sprintf("%s/%x", ref.View, ref.Digest[:6]) }

func formatBallot(ballot simplex.Ballot) string {
	if ballot.Kind == simplex.Nullify {
		return fmt.Sprintf("nullify from %s to %s", ballot.FirstNullifiedView(), ballot.View)
	}
	return fmt.Sprintf("%s %s", ballot.Kind, formatRef(ballot.BlockRef))
}

func (s *search) listInputs(votedBlocks []simplex.BlockRef, certified []simplex.Ballot) []*input {
	settings := leadership.DefaultSettings()
	inputs := []*input{
		s.internInput(input{description: "restart", apply: (*validator).startMachine}),
		s.internInput(input{description: "block interval", apply: func(v *validator) { v.advanceClock(settings.BlockInterval) }, needsVote: true}),
	}
	// All validators can time out in any state, so a complaint certificate needs no votes in the network state.
	for term := leadership.Term(2); int(term) <= len(s.bound.viewCounts); term++ {
		complaints := s.getCertificateInput(simplex.NewComplainBallot(term))
		inputs = append(inputs, s.internInput(input{description: "timeout and " + complaints.description, needsVote: true, apply: func(v *validator) {
			v.advanceClock(max(0, time.Duration(term)*time.Second-v.now))
			complaints.apply(v)
		}}))
	}
	for _, ballot := range certified {
		inputs = append(inputs, s.getCertificateInput(ballot))
		if ballot.Kind == simplex.Notarize {
			block := &simplex.Block{Header: s.proposals[ballot.BlockRef].Header, Payload: s.proposals[ballot.BlockRef].Payload}
			inputs = append(inputs, s.internInput(newMessageInput("fetched block "+formatRef(ballot.BlockRef), block)))
		}
	}
	for _, ref := range slices.Concat(votedBlocks, s.signByzantineBlocks(votedBlocks)) {
		proposal := s.proposals[ref]
		step := newMessageInput(fmt.Sprintf("proposal %s with parent %s", formatRef(ref), formatRef(proposal.Header.Parent)), proposal)
		if proposal.Header.Leader == s.byzantine {
			step.byzantineTerm = ref.View.Term()
		}
		inputs = append(inputs, s.internInput(step))
	}
	return inputs
}

// signByzantineBlocks returns a block without an honest vote for each view and parent. The first view has only
// one parent, and so two payloads. They are symmetric, so the second is needed only once the first has a vote.
func (s *search) signByzantineBlocks(votedBlocks []simplex.BlockRef) (refs []simplex.BlockRef) {
	signer := s.signers[s.byzantine]
	for _, parent := range append([]simplex.BlockRef{{}}, votedBlocks...) {
		for _, view := range s.bound.listViews() {
			payloads := [][]byte{{'a'}}
			if view == simplex.GetFirstView(1) {
				payloads = append(payloads, []byte{'b'})
			}
			for _, payload := range payloads {
				header := simplex.Header{View: view, Parent: parent, Payload: dispersal.CommitDirect(payload), Leader: s.byzantine}
				if ref := header.ComputeRef(); view > parent.View && !slices.Contains(votedBlocks, ref) {
					signed := simplex.SignedHeader{Header: header, Signature: signer.Sign(simplex.Ballot{Kind: simplex.Notarize, BlockRef: ref}.Statement())}
					refs = append(refs, s.addProposal(&simplex.Proposal{SignedHeader: signed, Payload: payload}))
					break
				}
			}
		}
	}
	return refs
}

func (s *search) addProposal(proposal *simplex.Proposal) simplex.BlockRef {
	ref := proposal.Header.ComputeRef()
	s.proposals[ref] = proposal
	return ref
}

// getCertificateInput uses all four signers, because the signers affect only the recipients of a BlockRequest.
func (s *search) getCertificateInput(ballot simplex.Ballot) *input {
	tally := quorum.NewAggregator(s.network.ValidatorSet).NewTally(ballot.Statement())
	for _, signer := range s.signers {
		tally.AddVote(signer.Index(), signer.Sign(ballot.Statement()))
	}
	votes, _ := tally.Certify(searchValidatorCount)
	update := &simplex.Update{Certificates: []*simplex.Certificate{{Ballot: ballot, Votes: votes}}}
	return s.internInput(newMessageInput("certificate "+formatBallot(ballot), update))
}

func newMessageInput(description string, message simplex.Message) input {
	return input{description: description, apply: func(v *validator) { v.receiveMessage(message) }}
}

func (s *search) internInput(step input) *input {
	if s.inputs[step.description] == nil {
		s.inputs[step.description] = &step
	}
	return s.inputs[step.description]
}

func (s *search) internVotes(votes *big.Int) *big.Int {
	key := string(votes.Bytes())
	if s.voteSets[key] == nil {
		s.voteSets[key] = new(big.Int).Set(votes)
	}
	return s.voteSets[key]
}

func (s *search) getBallotIndex(ballot simplex.Ballot) int {
	index, exists := s.ballotIndexes[ballot]
	if !exists {
		index = len(s.ballots)
		s.ballotIndexes[ballot], s.ballots = index, append(s.ballots, ballot)
	}
	return index
}
