package limits

import (
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/auth"
)

func TestCatchUpOfAStreamLeavesThePlayerARateForOtherRequests(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		const pageCount, pageCost = 1000, 68
		account, startedAt, done := NewAccounts(Config{}).Open(auth.RolePlayer, "europe:1"), time.Now(), make(chan time.Duration, 1)
		go func() {
			for range pageCount {
				WaitForWork(NewContext(t.Context(), account), pageCost)
			}
			done <- time.Since(startedAt)
		}()
		for ; len(done) == 0; time.Sleep(100 * time.Millisecond) {
			reservation, err := account.Reserve(t.Context(), Cost{Resource: Calls, Amount: 1})
			if reservation.Release(); err != nil {
				t.Errorf("a request %v into the catch-up: %v", time.Since(startedAt), err)
			}
		}
		if duration := <-done; duration < 5*time.Second || duration > 7*time.Second {
			t.Errorf("the catch-up took %v, expected 5 to 7 s at 10,000 units a second", duration)
		}
	})
}
