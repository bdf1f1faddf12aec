package limits

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	burstSeconds = 2
	// workPerRequest is the mean cost, in units of service/scheduler, that the requests of a player at its full rate may have.
	// At the default rate that is a tenth of a processor.
	workPerRequest = 500
	// One request is charged at most maxWorkSeconds of the rate, because a measured time includes the waits for a processor.
	maxWorkSeconds = 1
)

// playerRates are the token buckets of one player. That of work is charged afterwards, so it may have a deficit.
type playerRates struct{ requests, work *rate.Limiter }

func newPlayerRates(requestsPerSecond int) *playerRates {
	workPerSecond := workPerRequest * requestsPerSecond
	return &playerRates{
		requests: rate.NewLimiter(rate.Limit(requestsPerSecond), burstSeconds*requestsPerSecond),
		work:     rate.NewLimiter(rate.Limit(workPerSecond), burstSeconds*workPerSecond),
	}
}

func (r *playerRates) boundWork(cost uint32) int {
	return min(int(cost), maxWorkSeconds*int(r.work.Limit()))
}

// admitRequest counts a request against the rate of an account that has one.
func (a *Account) admitRequest() error {
	if a.rate.work.Tokens() < 0 {
		return protocol.NewErrorf(command.CodeRateLimited, "player=%q has exceeded the limit of %d cost units per second; send fewer or smaller requests", a.subject, int(a.rate.work.Limit()))
	}
	if !a.rate.requests.Allow() {
		return protocol.NewErrorf(command.CodeRateLimited, "player=%q has exceeded the limit of %d requests per second", a.subject, a.accounts.requestsPerSecond)
	}
	return nil
}

// ChargeWork counts the cost of a completed request, in units of service/scheduler, against the caller's rate, if it has one. It may follow Close.
func (a *Account) ChargeWork(cost uint32) {
	if a.rate != nil {
		a.rate.work.ReserveN(time.Now(), a.rate.boundWork(cost))
	}
}

// WaitForWork is ChargeWork for a step of an open stream of the caller of ctx. It waits until the rate has paid for the step
// and restored half of the burst, which is for the caller's other requests, or ctx ends.
func WaitForWork(ctx context.Context, cost uint32) {
	if account, found := ctx.Value(accountKey{}).(*Account); found && account.rate != nil {
		account.ChargeWork(cost)
		work := account.rate.work
		missingCost := float64(work.Burst())/2 - work.Tokens()
		select {
		case <-time.After(time.Duration(missingCost / float64(work.Limit()) * float64(time.Second))):
		case <-ctx.Done():
		}
	}
}
