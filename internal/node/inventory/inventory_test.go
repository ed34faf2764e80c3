package inventory

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
)

func mustParseRanges(t *testing.T, text string) Ranges {
	ranges, err := ParseRanges(text)
	require.NoError(t, err)
	return ranges
}

func TestRangesAreNormalizedOrRefused(t *testing.T) {
	require.Equal(t, "payloads:1-9,branches:2", mustParseRanges(t, " Branches:2, payloads:5-9,payloads:1-4,\r\n").String())
	for _, text := range []string{
		"blocks:1-2", "payloads", "payloads:0-2", "payloads:3-2", "payloads:1-", "payloads:1-9223372036854775808", strings.Repeat("bodies:1,", maxParsedRanges),
	} {
		_, err := ParseRanges(text)
		require.ErrorIs(t, err, errkind.ErrInvalid, "%.40s", text)
	}
}

func TestReportPutsEachItemInOneSet(t *testing.T) {
	report := BuildReport(mustParseRanges(t, "payloads:1-100,branches:1-2"), mustParseRanges(t, "payloads:5-30,branches:1"),
		mustParseRanges(t, "payloads:1-10"), mustParseRanges(t, "payloads:1-20,branches:2"))
	require.Equal(t, pinapi.HistoryReport{
		Held: "payloads:31-100,branches:2", Missing: "payloads:21-30,branches:1", GivenUp: "payloads:11-20", Pruned: "payloads:1-10",
	}, report.FormatRanges())
}

func TestReportOfManyGapsIsBoundedAndClaimsNoAbsentItem(t *testing.T) {
	var absent Ranges
	for index := range protocol.Height(maxParsedRanges) {
		absent[Receipts] = append(absent[Receipts], gaps.Range{First: 2*index + 1, Last: 2*index + 1})
	}
	report, err := ParseReport(BuildReport(ListAll(), absent, Ranges{}, Ranges{}).FormatRanges())
	require.NoError(t, err)
	require.Len(t, report.Missing[Receipts], maxAbsentRanges)
	require.True(t, report.Held.IntersectRanges(absent).IsEmpty())
}

func FuzzParseRanges(f *testing.F) {
	f.Add("payloads:1-20,branches:2,bodies:9223372036854775807")
	f.Fuzz(func(t *testing.T, text string) {
		if ranges, err := ParseRanges(text); err == nil {
			require.Equal(t, ranges, mustParseRanges(t, ranges.String()))
			require.True(t, ranges.RemoveRanges(ListAll()).IsEmpty())
		}
	})
}

func TestTallyListsTheItemsBelowACount(t *testing.T) {
	var tally Tally
	tally.AddRanges(ListAll(), 1)
	tally.AddRanges(mustParseRanges(t, "payloads:1-10,bodies:5-9223372036854775807"), -1)
	tally.AddRanges(mustParseRanges(t, "payloads:8-12"), -1)
	require.Equal(t, "payloads:8-10", tally.ListBelow(0).String())
	require.Equal(t, "payloads:1-12,bodies:5-9223372036854775807", tally.ListBelow(1).String())
	require.Equal(t, ListAll(), new(Tally).ListBelow(1))
}
