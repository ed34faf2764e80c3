package history

import (
	"testing"
	"time"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/inventory"
	"github.com/pinchain/pinchain/internal/node/p2p/p2ptest"
	"github.com/pinchain/pinchain/internal/node/statesync/statesynctest"
	"github.com/pinchain/pinchain/internal/protocol"
)

// waitTimeout only ends a stuck test.
const waitTimeout = 5 * time.Minute

// harness connects Keepers over real meshes. All but the last share the current stores.
type harness struct {
	*statesynctest.Fixture
	t       testing.TB
	cluster *p2ptest.Cluster
	servers []*Keeper
	joiner  *Keeper
}

func newHarness(t testing.TB, edits ...func(*protocol.Genesis)) *harness {
	fixture := statesynctest.NewFixture(t, 0, edits...)
	cluster := p2ptest.NewCluster(t, fixture.Source.Fixture)
	var keepers []*Keeper
	for index, stores := range []statesynctest.Stores{fixture.Current, fixture.Current, fixture.Current, fixture.Empty} {
		keepers = append(keepers, NewKeeper(&Config{
			ServeMiBPerSecond: 56, Network: fixture.Source.Network, Signer: fixture.Source.Signers[index], GivenUpFile: inventory.NewGivenUpFile(t.TempDir()),
			Mesh: cluster.Meshes[index], Payloads: stores.Payloads, Observer: stores.Observer, Chain: stores.Chain,
			Readiness: stores.Tracker, Checkpoints: stores.Tracker, Logger: fixture.Logger,
		}, func(uint64, uint64) {}))
	}
	return &harness{fixture, t, cluster, keepers[:3], keepers[3]}
}

func (k *Keeper) getStatus() pinapi.SyncStatus { return k.BuildStatus(k.ReportHistory()) }
