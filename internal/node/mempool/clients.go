package mempool

// Client identifies the source of a submission by two comparable keys. The zero value stands for all callers without one.
type Client struct{ Address, Connection any }

// clientTally counts what clients hold of a resource, first by address and then by connection. The zero value is ready.
type clientTally struct {
	byAddress map[any]*addressTally
}

type addressTally struct {
	amount       int
	byConnection map[any]int
}

// addAmount changes the amount of client, which must not become negative.
func (t *clientTally) addAmount(client Client, amount int) {
	if t.byAddress == nil {
		t.byAddress = make(map[any]*addressTally)
	}
	address := t.byAddress[client.Address]
	if address == nil {
		address = &addressTally{byConnection: make(map[any]int)}
		t.byAddress[client.Address] = address
	}
	if address.byConnection[client.Connection] += amount; address.byConnection[client.Connection] == 0 {
		delete(address.byConnection, client.Connection)
	}
	if address.amount += amount; address.amount == 0 {
		delete(t.byAddress, client.Address)
	}
}

// isWithinShare reports whether the address or the connection of client holds at most its equal share of capacity.
func (t *clientTally) isWithinShare(client Client, capacity int) bool {
	address := t.byAddress[client.Address]
	if address == nil {
		return true
	}
	share := capacity / len(t.byAddress)
	return address.amount <= share || address.byConnection[client.Connection] <= share/len(address.byConnection)
}
