package auth

import (
	"fmt"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"
)

const (
	// trackedPlayerCount bounds the limiter's memory. The least recently active
	// player is evicted, and would have had a full allowance by then.
	trackedPlayerCount = 1 << 18
	// maxConcurrentRequestsPerPlayer counts streams and long polls too.
	maxConcurrentRequestsPerPlayer = 16
	burstSeconds                   = 2
)

// PlayerLimiter limits each player's request rate and concurrency on one node.
// It is safe for concurrent use.
type PlayerLimiter struct {
	requestsPerSecond int
	mutex             sync.Mutex
	rates             *simplelru.LRU[string, *rate.Limiter]
	// concurrentCounts has the players with a request in progress.
	concurrentCounts map[string]int
}

// NewPlayerLimiter returns a limiter that allows bursts of two seconds' worth of requests.
func NewPlayerLimiter(requestsPerSecond int) *PlayerLimiter {
	// NewLRU fails only for a size that is not positive.
	rates, _ := simplelru.NewLRU[string, *rate.Limiter](trackedPlayerCount, nil)
	return &PlayerLimiter{requestsPerSecond: requestsPerSecond, rates: rates, concurrentCounts: map[string]int{}}
}

// Acquire admits one request of player. Unless it fails, call Release when the request ends.
func (l *PlayerLimiter) Acquire(player string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limiter, isTracked := l.rates.Get(player)
	if !isTracked {
		limiter = rate.NewLimiter(rate.Limit(l.requestsPerSecond), burstSeconds*l.requestsPerSecond)
		l.rates.Add(player, limiter)
	}
	if l.concurrentCounts[player] >= maxConcurrentRequestsPerPlayer {
		return fmt.Errorf("player=%q has reached the limit of %d concurrent requests", player, maxConcurrentRequestsPerPlayer)
	}
	if !limiter.Allow() {
		return fmt.Errorf("player=%q has exceeded the limit of %d requests per second", player, l.requestsPerSecond)
	}
	l.concurrentCounts[player]++
	return nil
}

// Release ends a request that Acquire admitted.
func (l *PlayerLimiter) Release(player string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.concurrentCounts[player]--; l.concurrentCounts[player] == 0 {
		delete(l.concurrentCounts, player)
	}
}
