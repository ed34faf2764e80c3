package fairshare

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinchain/pinchain/internal/testtools/propertytest"
)

func (r *Registry) connectFrom(address string) *Client {
	return r.NewClient(netip.MustParseAddr(address))
}

// acquireUnits takes leases of 1 until one is refused, and returns the number that client holds from then on.
func acquireUnits(quota *Quota, client *Client) (heldCount *int) {
	heldCount = new(int)
	for quota.NewLease(client, func() { *heldCount-- }).Resize(1) {
		*heldCount++
	}
	return heldCount
}

func TestQuotaIsDividedAmongAddressesAndThenConnections(t *testing.T) {
	quota, clients := NewQuota(120, time.Hour), NewRegistry()
	first := acquireUnits(quota, clients.connectFrom("2001:db8::1"))
	require.Equal(t, 120, *first)
	second := acquireUnits(quota, clients.connectFrom("2001:db8::1"))
	samePrefix := acquireUnits(quota, clients.connectFrom("2001:db8::2"))
	require.Equal(t, []int{40, 40, 40}, []int{*first, *second, *samePrefix})
	otherAddress := acquireUnits(quota, clients.connectFrom("192.0.2.1"))
	require.Equal(t, []int{20, 20, 20, 60}, []int{*first, *second, *samePrefix, *otherAddress})
}

func TestIdleLeasesOfManyConnectionsYieldToOneLargeLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quota, clients, revokedCount := NewQuota(101, time.Second), NewRegistry(), 0
		otherAddress := quota.NewLease(clients.connectFrom("192.0.2.2"), func() { t.Error("an address below its share lost a lease") })
		require.True(t, otherAddress.Resize(1))
		otherAddress.SetIdle(true)
		for range 100 {
			lease := quota.NewLease(clients.connectFrom("192.0.2.1"), func() { revokedCount++ })
			require.True(t, lease.Resize(1))
			lease.SetIdle(true)
		}
		large := quota.NewLease(clients.connectFrom("192.0.2.1"), nil)
		require.False(t, large.Resize(70))
		time.Sleep(time.Second)
		require.True(t, large.Resize(70))
		require.Equal(t, 70, revokedCount)
	})
}

func TestUsageIsTheSumOfTheActiveLeasesAndWithinTheCapacity(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		const capacity = 50
		quota, registry := NewQuota(capacity, 0), NewRegistry()
		clients := []*Client{registry.connectFrom("192.0.2.1"), registry.connectFrom("192.0.2.1"), registry.connectFrom("192.0.2.2")}
		amountByLease, leases := make(map[*Lease]int64), make([]*Lease, 20)
		for index := range leases {
			leases[index] = quota.NewLease(clients[index%len(clients)], func() { delete(amountByLease, leases[index]) })
			amountByLease[leases[index]] = 0
		}
		for range 100 {
			lease := rapid.SampledFrom(leases).Draw(t, "lease")
			previous, isActive := amountByLease[lease]
			switch amount := rapid.Int64Range(-3, capacity+1).Draw(t, "amount"); {
			case amount == -3:
				lease.Release()
				delete(amountByLease, lease)
			case amount < 0:
				lease.SetIdle(amount == -1)
			case lease.Resize(amount):
				require.True(t, isActive)
				amountByLease[lease] = amount
			default:
				require.True(t, !isActive || quota.GetUsage()-previous+amount > capacity)
			}
			var expected int64
			for _, amount := range amountByLease {
				expected += amount
			}
			require.Equal(t, expected, quota.GetUsage())
			require.LessOrEqual(t, expected, int64(capacity))
		}
	})
}
