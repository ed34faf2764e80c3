package mempool

import "container/list"

// Client is the source of a submission. The zero value stands for all callers without one.
type Client struct {
	// Address and Connection are comparable keys.
	Address, Connection any
	// Canceled is closed once the client no longer waits for the result. It may be nil.
	Canceled <-chan struct{}
}

// turnQueue is a node of a tree whose levels are all clients, an address and a connection. The children of a node take
// turns, and a connection serves its values in order of arrival. The zero value is an empty root.
type turnQueue struct {
	parent *turnQueue
	key    any
	// turn is the element of this node in the turns of parent.
	turn *list.Element
	// turns has the non-empty children, or the values of a connection.
	turns      list.List
	childByKey map[any]*turnQueue
	// squareSum sums the squares of the children's valueCount.
	valueCount, squareSum int
}

// turnEntry locates a value in a turnQueue.
type turnEntry struct {
	connection *turnQueue
	element    *list.Element
}

func (q *turnQueue) ensureChild(key any) *turnQueue {
	child := q.childByKey[key]
	if child == nil {
		if q.childByKey == nil {
			q.childByKey = make(map[any]*turnQueue)
		}
		child = &turnQueue{parent: q, key: key}
		child.turn, q.childByKey[key] = q.turns.PushBack(child), child
	}
	return child
}

func (q *turnQueue) addCount(difference int) {
	if q.parent != nil {
		q.parent.squareSum += difference * (2*q.valueCount + difference)
	}
	q.valueCount += difference
}

// addValue must be called on the root.
func (q *turnQueue) addValue(client Client, value any) turnEntry {
	connection := q.ensureChild(client.Address).ensureChild(client.Connection)
	for node := connection; node != nil; node = node.parent {
		node.addCount(1)
	}
	return turnEntry{connection, connection.turns.PushBack(value)}
}

// advanceTurn returns the next value of a non-empty root, without removing it. Its connection and address then go last.
func (q *turnQueue) advanceTurn() any {
	address := q.turns.Front().Value.(*turnQueue)
	connection := address.turns.Front().Value.(*turnQueue)
	q.turns.MoveToBack(address.turn)
	address.turns.MoveToBack(connection.turn)
	return connection.turns.Front().Value
}

func (e turnEntry) removeValue() {
	e.connection.turns.Remove(e.element)
	for node := e.connection; node != nil; node = node.parent {
		if node.addCount(-1); node.valueCount == 0 && node.parent != nil {
			node.parent.turns.Remove(node.turn)
			delete(node.parent.childByKey, node.key)
		}
	}
}

// isAmongLargest reports whether both the address and the connection of e hold at least as many values as that of the average
// value does. So many clients with one value each do not make a client with two a large one. It is true for some entry of
// every non-empty tree.
func (e turnEntry) isAmongLargest() bool {
	for node := e.connection; node.parent != nil; node = node.parent {
		if node.valueCount*node.parent.valueCount < node.parent.squareSum {
			return false
		}
	}
	return true
}

// exceedsDoubleShare reports whether the address or the connection of e holds more than twice an equal share of the values.
// It is false for some entry of every non-empty tree.
func (e turnEntry) exceedsDoubleShare() bool {
	for node := e.connection; node.parent != nil; node = node.parent {
		if node.valueCount*node.parent.turns.Len() > 2*node.parent.valueCount {
			return true
		}
	}
	return false
}
