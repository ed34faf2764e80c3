package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommittedAssemblyIsCurrent(t *testing.T) {
	committed, err := os.ReadFile("../permute_amd64.s")
	require.NoError(t, err)
	require.True(t, string(committed) == generateAssembly(), "run go generate ./internal/platform/keccak")
}
