package history

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/peerfetch"
	"github.com/pinchain/pinchain/internal/node/peerpoll"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// pruningPeer is a peerfetch.Mesh and a peerfetch.Service with one validator, which prunes a block for every two payloads that it serves.
type pruningPeer struct {
	peerfetch.Mesh
	server       *server
	hasHeaders   bool
	payloadCount int
}

func (*pruningPeer) ListConnectedPeers() []quorum.ValidatorIndex { return []quorum.ValidatorIndex{0} }

func (p *pruningPeer) Request(_ context.Context, _ quorum.ValidatorIndex, encoding []byte) ([]byte, error) {
	request, err := peerpoll.DecodeMessage[historyRequest](encoding)
	if err != nil {
		return nil, err
	}
	request.Heights.First = max(request.Heights.First, protocol.Height(p.payloadCount/2)+1)
	if request.Heights.IsEmpty() || request.Kind == kindHeader && !p.hasHeaders {
		return nil, errkind.ErrUnavailable
	}
	items, err := p.server.readHistoryItems(request)
	if request.Kind == kindPayload {
		p.payloadCount += len(items)
	}
	return protocol.MustEncodeRLP(items), err
}

// uncertifiedTracker is the Checkpoints of a node whose validators certify no old block.
type uncertifiedTracker struct{ Checkpoints }

func (uncertifiedTracker) ObtainCertificate(context.Context, gaps.Range) (protocol.CertifiedCheckpoint, error) {
	return protocol.CertifiedCheckpoint{}, errkind.ErrUnavailable
}

func TestSkippedPayloadsAreFetchedBeforeThePeersPruneThem(t *testing.T) {
	t.Parallel()
	const blockCount = 2*maxHistoryItems + 20
	for name, test := range map[string]struct {
		isEpochEnded, hasHeaders bool
		expectedGaps             gaps.Set
	}{
		"below the end of an epoch":    {true, true, nil},
		"below a certified payload":    {false, true, nil},
		"newest first without headers": {false, false, gaps.Set{{First: 1, Last: maxHistoryItems / 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHarness(t)
			h.ExtendSource(blockCount)
			parent := h.Source.GetHeadPayload()
			last := h.Source.NewPayload(parent, h.Pin).Seal()
			if test.isEpochEnded {
				last = parent.NewLastChild(parent.Timestamp+1, h.Source.SignChange(h.Source.Keys)).Seal()
			}
			require.NoError(t, h.Current.Payloads.Append(last))
			h.Source.ExecutePayload(last)
			if test.isEpochEnded {
				require.NoError(t, h.Source.Network.Epochs.Append(h.Source.SignEnd(last, h.Source.Chain.Head().Load().Header()), nil))
				h.joiner.config.Checkpoints = uncertifiedTracker{h.joiner.config.Checkpoints}
			}
			require.NoError(t, h.joiner.config.Payloads.SkipTo(last))
			peer := &pruningPeer{server: h.servers[0].server, hasHeaders: test.hasHeaders}
			h.joiner.historyFetcher = peerfetch.New(peer, peer)
			_, err := h.joiner.backfillGaps(t.Context())
			require.Equal(t, test.expectedGaps == nil, err == nil, err)
			require.ElementsMatch(t, test.expectedGaps, h.joiner.config.Payloads.ListGaps())
		})
	}
}
