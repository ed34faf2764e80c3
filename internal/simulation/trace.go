package simulation

import (
	"fmt"
	"strings"

	"github.com/pinchain/pinchain/internal/node/consensus/simplex"
)

func formatEffect(effect simplex.Effect) string {
	switch effect := effect.(type) {
	case simplex.Send:
		return fmt.Sprintf("send to %d: %s", effect.To, formatMessage(effect.Message))
	case simplex.Multicast:
		return fmt.Sprintf("send to %d: %s", effect.To, formatMessage(effect.Message))
	case simplex.Broadcast:
		return "broadcast " + formatMessage(effect.Message)
	case simplex.Deliver:
		return fmt.Sprintf("deliver %d..%d", effect.Segment.FirstHeight(), effect.Segment.LastHeight())
	case simplex.ReportLeaders, simplex.ReportRecovery, simplex.ReportCensus:
		return fmt.Sprintf("%T%+v", effect, effect)
	default:
		return fmt.Sprintf("%T", effect)
	}
}

func formatMessage(message simplex.Message) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%T", message)
	certificates, ballots := listSignedContent(message)
	for _, certificate := range certificates {
		fmt.Fprintf(&text, " certificate(%s)", formatBallot(certificate.Ballot))
	}
	for _, ballot := range ballots {
		fmt.Fprintf(&text, " vote(%s)", formatBallot(ballot))
	}
	return text.String()
}

func formatBallot(ballot simplex.Ballot) string {
	if ballot.Kind == simplex.Nullify {
		return fmt.Sprintf("nullify views %s to %s", ballot.FirstNullifiedView(), ballot.View)
	}
	return fmt.Sprintf("%s view %s height %d %x", ballot.Kind, ballot.View, ballot.Height, ballot.Digest[:3])
}
