package node

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"sync"

	"github.com/sulvane/sunreach/internal/service/auth"
)

// RevocationsFileName is a file beside the topology, which the node writes. So it outlives the data directory.
const RevocationsFileName = "revoked-tokens.toml"

// maxQueuedRevocationSets bounds the peers' sets that wait to be merged. A dropped one is sent again.
const maxQueuedRevocationSets = 4

// revocationKeeper merges revocations from operators and peers into the verifier, the gossip and the file.
type revocationKeeper struct {
	path     string
	verifier *auth.Verifier
	loop     *eventLoop
	logger   *slog.Logger
	received chan []byte

	mutex sync.Mutex
	// saved is the set in the file.
	saved *auth.Revocations
}

func (n *Node) loadRevocations(verifier *auth.Verifier) (err error) {
	k := &n.revocations
	k.path, k.verifier, k.loop, k.logger = filepath.Join(filepath.Dir(n.config.WorldFile), RevocationsFileName), verifier, n.loop, n.logger
	n.loop.engine.BeginRevocationExchange()
	k.received = make(chan []byte, maxQueuedRevocationSets)
	if k.saved, err = auth.LoadRevocations(k.path); err == nil {
		k.install(k.saved)
	}
	return err
}

func (k *revocationKeeper) install(set *auth.Revocations) {
	k.verifier.SetRevocations(set)
	k.loop.post(func() { k.loop.engine.SetRevocations(set.Encode()) })
}

// queueSet is shard.Config.OnRevocations.
func (k *revocationKeeper) queueSet(encoded []byte) {
	select {
	case k.received <- encoded:
	default:
	}
}

func (k *revocationKeeper) mergeQueuedSets(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case encoded := <-k.received:
			added, err := auth.DecodeRevocations(encoded)
			if err == nil {
				err = k.merge(added, math.MaxInt)
			}
			if err != nil {
				k.logger.Error("could not store a peer's revoked tokens", "error", err)
			}
		}
	}
}

// merge enforces the result even if it cannot save it.
func (k *revocationKeeper) merge(added []auth.Revocation, maxCount int) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	current := k.verifier.GetRevocations()
	merged := current.Merge(added)
	if merged.Len() > max(current.Len(), maxCount) {
		return fmt.Errorf("the node has %d revocations, which is the limit; retire the token key instead", current.Len())
	}
	if merged != current {
		k.install(merged)
		k.logger.Info("updated the revoked tokens", "revocation_count", merged.Len())
	}
	if merged == k.saved {
		return nil
	}
	err := merged.Save(k.path)
	if err == nil {
		k.saved = merged
	}
	return err
}

// RevokeTokens enforces and saves revocation, which then spreads to all nodes.
func (n *Node) RevokeTokens(revocation auth.Revocation) error {
	return n.revocations.merge([]auth.Revocation{revocation}, auth.MaxRevocationCount)
}

// canVerifyTokens is auth.Verifier.IsTimeConfirmed, so a starting node refuses tokens as unavailable until it has its cell's revocations.
func (n *Node) canVerifyTokens() bool {
	return n.loop.hasCellRevocations.Load() && n.IsCellTimeConfirmed()
}
