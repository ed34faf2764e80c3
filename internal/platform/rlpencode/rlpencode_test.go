package rlpencode

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/require"
)

func TestEncodingsMatchGoEthereum(t *testing.T) {
	for _, length := range []int{0, 1, 2, 53, 54, 55, 56, 255, 256, 65_535, 65_536} {
		for _, value := range []byte{0, 0x7f, 0x80} {
			content := bytes.Repeat([]byte{value}, length)
			expected, err := rlp.EncodeToBytes([][]byte{content})
			require.NoError(t, err)
			require.Equal(t, expected, AppendString(AppendListHeader(nil, int(rlp.BytesSize(content))), content))
		}
	}
}
