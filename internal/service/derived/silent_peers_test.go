package derived

import (
	"context"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

func TestOnlyACallWithoutAnyResponseMarksThePeersSilent(t *testing.T) {
	for name, test := range map[string]struct {
		attempt  func(context.Context, *relayPeer)
		isSilent bool
	}{
		"no response": {func(ctx context.Context, _ *relayPeer) { <-ctx.Done() }, true},
		"declined":    {func(context.Context, *relayPeer) {}, false},
		"responses to other calls": {func(ctx context.Context, peer *relayPeer) {
			time.Sleep(time.Millisecond)
			peer.recordAnswer()
			<-ctx.Done()
		}, false},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			current := &role{peers: []*relayPeer{{node: 1}, {node: 2}, {node: 3}}}
			current.callPeers(t.Context(), 0, func(ctx context.Context, peer *relayPeer) bool {
				test.attempt(ctx, peer)
				return false
			})
			if isSilent := current.arePeersSilent.Load(); isSilent != test.isSilent {
				t.Errorf("%s: are_peers_silent=%t, expected %t", name, isSilent, test.isSilent)
			}
		})
	}
}
