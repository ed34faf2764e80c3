package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuspendedNodesAreTriedInTurn(t *testing.T) {
	m := &MultiClient{}
	for index := range 4 {
		m.endpoints = append(m.endpoints, newEndpoint(index, nil, 1))
	}
	var selected []int
	for range 12 {
		node := m.selectEndpoint(Route{}, nil)
		selected = append(selected, node.index)
		node.suspend(minSuspension)
		time.Sleep(time.Millisecond)
	}
	require.ElementsMatch(t, []int{0, 1, 2, 3}, selected[:4])
	require.Equal(t, selected[:8], selected[4:])
}
