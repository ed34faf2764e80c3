package process

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestMemoryLimitIsTheLowestOfACgroupAndItsAncestors(t *testing.T) {
	root := fstest.MapFS{
		"system.slice/memory.max":                  {Data: []byte("2000\n")},
		"system.slice/pinchain.service/memory.max": {Data: []byte("max\n")},
		"memory/memory.limit_in_bytes":             {Data: []byte("1000\n")},
	}
	for expected, group := range map[uint64]procfs.Cgroup{
		2000:           {Path: "/system.slice/pinchain.service"},
		1000:           {Path: "/docker/container", Controllers: []string{"memory"}},
		math.MaxUint64: {Path: "/"},
	} {
		require.Equal(t, expected, readCgroupMemoryLimit(root, []procfs.Cgroup{group}))
	}
}
