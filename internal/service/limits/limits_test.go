package limits

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/service/auth"
)

// reserveAll reserves cost until it is refused, and returns the reservations and the refusal.
func reserveAll(t *testing.T, account *Account, cost Cost) (reservations []*Reservation, err error) {
	t.Helper()
	for range 1 << 17 {
		reservation, err := account.Reserve(t.Context(), cost)
		if err != nil {
			return reservations, err
		}
		reservations = append(reservations, reservation)
	}
	t.Fatalf("%+v is never refused", cost)
	return nil, nil
}

// The numbers are those of docs/security.md.
func TestLimitsByRole(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		role          auth.Role
		cost          Cost
		expectedCount int
		expectedError string
		// sharingRoles are those whose other subjects are refused too.
		sharingRoles string
	}{
		{auth.RolePlayer, Cost{Resource: Calls, Amount: 1}, 16, `rate_limited: player="a" has reached the limit of 16 concurrent requests`, ""},
		{auth.RolePlayer, Cost{Resource: Streams, Amount: 1}, 8192, "overloaded: the node has reached its limit of open streams for role=player", "player"},
		{auth.RolePlayer, Cost{Resource: BufferedBytes, Amount: 3 << 20}, 2, `overloaded: subject="a" has reached the limit of 4194304 bytes`, ""},
		{auth.RoleGameServer, Cost{Resource: Streams, Amount: 1}, 8192, "overloaded: the node has reached its limit of open streams", "operator game_server"},
		{auth.RoleGameServer, Cost{Resource: Queries, Amount: 1}, 1 << 16, "overloaded: the node has reached its limit of 65536 running queries", "operator game_server"},
		{auth.RoleReadOnly, Cost{Resource: Queries, Amount: 1}, 1 << 16, "overloaded: the node has reached its limit of 65536 running queries", "read_only"},
		{auth.RolePlayer, Cost{Resource: Queries, Amount: 1}, 1 << 16, "overloaded: the node has reached its limit of 65536 running queries", "player"},
		{auth.RoleOperator, Cost{Resource: ItemQueries, Amount: 1}, 256, "overloaded: the node has reached its limit of 256 item queries", "operator game_server"},
		{auth.RoleReadOnly, Cost{Resource: ItemQueries, Amount: 1}, 256, "overloaded: the node has reached its limit of 256 item queries", "read_only"},
		{auth.RoleOperator, Cost{Resource: LedgerExports, Amount: 1}, 22, "overloaded: the node has reached its limit of 22 ledger exports", "operator game_server"},
		{auth.RoleReadOnly, Cost{Resource: LedgerExports, Amount: 1}, 22, "overloaded: the node has reached its limit of 22 ledger exports", "read_only"},
		{auth.RoleReadOnly, Cost{Resource: WaitingReads, Amount: 1024}, 64, "overloaded: the node has reached its limit of 65536 watches", "read_only"},
		{auth.RolePlayer, Cost{Resource: WaitingReads, Amount: 1024}, 128, "overloaded: the node has reached its limit of 131072 watches", "player"},
		{auth.RoleReadOnly, Cost{Resource: Streams, Amount: 1}, 8192, "overloaded: the node has reached its limit of open streams", "read_only"},
		{auth.RoleReadOnly, Cost{Resource: StreamBytes, Amount: FullMessageBytes}, 256, `overloaded: subject="a" has reached the limit of 256 open streams`, ""},
		{auth.RoleReadOnly, Cost{Resource: StreamBytes, Amount: 100 * FullMessageBytes}, 2, "overloaded", ""},
		{auth.RoleReadOnly, Cost{Resource: ArrivingBytes, Amount: FullMessageBytes}, 256, `overloaded: subject="a" has reached the limit of 256 incomplete requests`, ""},
		{auth.RoleReadOnly, Cost{Resource: BatchBytes, Amount: 1 << 20}, 128, "overloaded", ""},
		{auth.RoleReadOnly, Cost{Resource: BufferedBytes, Amount: 1 << 20}, 128, "overloaded", ""},
	} {
		accounts := NewAccounts(Config{})
		account := accounts.Open(test.role, "a")
		reservations, err := reserveAll(t, account, test.cost)
		if test.sharingRoles != "" {
			if len(reservations) != test.expectedCount*3/4 || !strings.HasPrefix(err.Error(), `overloaded: subject="a" has reached its share`) {
				t.Fatalf("%+v: admitted %d of one subject before error=%v", test, len(reservations), err)
			}
			for index := 0; strings.Contains(err.Error(), "its share"); index++ {
				var added []*Reservation
				added, err = reserveAll(t, accounts.Open(test.role, fmt.Sprint("other-", index)), test.cost)
				reservations = append(reservations, added...)
			}
		}
		if len(reservations) != test.expectedCount || !strings.HasPrefix(err.Error(), test.expectedError) {
			t.Fatalf("%+v: admitted %d before error=%v", test, len(reservations), err)
		}
		for _, role := range auth.ListRoles() {
			_, err := accounts.Open(role, "b").Reserve(t.Context(), test.cost)
			if (err != nil) != strings.Contains(test.sharingRoles, string(role)) {
				t.Errorf("%+v: another subject with role=%s has error=%v", test, role, err)
			}
		}
		reservations[0].Release()
		reservations[0].Release()
		subject := "a"
		if test.sharingRoles != "" {
			subject = "b"
		}
		if again, _ := reserveAll(t, accounts.Open(test.role, subject), test.cost); len(again) != 1 {
			t.Errorf("%+v: admitted %d after one release, expected 1", test, len(again))
		}
	}
}

func TestPlayerRateOutlivesTheAccount(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		accounts := NewAccounts(Config{PlayerRequestsPerSecond: 10})
		countAdmitted := func() (count int) {
			for ; ; count++ {
				account := accounts.Open(auth.RolePlayer, "europe:1")
				reservation, err := account.Reserve(t.Context(), Cost{Resource: Calls, Amount: 1})
				reservation.Release()
				if account.Close(); err != nil {
					return count
				}
			}
		}
		burstCount := countAdmitted()
		time.Sleep(time.Second)
		if steadyCount := countAdmitted(); burstCount != 20 || steadyCount != 10 {
			t.Errorf("admitted %d in a burst and %d after 1 s; expected 20 and 10", burstCount, steadyCount)
		}
	})
}

func TestUsageOutlivesTheRPCUntilItsRelease(t *testing.T) {
	t.Parallel()
	accounts := NewAccounts(Config{})
	first := accounts.Open(auth.RolePlayer, "europe:1")
	unread := first.Charge(Cost{Resource: BufferedBytes, Amount: 9 << 20})
	first.Close()
	second := accounts.Open(auth.RolePlayer, "europe:1")
	if second.CheckLimit(BufferedBytes) == nil || !unread.IsAtLimit() {
		t.Error("the next RPC is admitted although 9 MiB are unread")
	}
	if unread.Add(-6 << 20); second.CheckLimit(BufferedBytes) != nil {
		t.Error("the next RPC is refused although only 3 MiB are unread")
	}
	unread.Release()
	if unread.Add(9 << 20); second.CheckLimit(BufferedBytes) != nil {
		t.Error("a released reservation has been charged")
	}
	if second.Close(); len(accounts.open) != 1 {
		t.Errorf("open accounts = %v, expected only the anonymous one", accounts.open)
	}
}

func TestDecodingWaitsOnlyBehindItsOwnPool(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		accounts, cost := NewAccounts(Config{}), Cost{Resource: DecodingBytes, Amount: FullMessageBytes}
		reserve := func(role auth.Role, subject string) (*Reservation, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return accounts.Open(role, subject).Reserve(ctx, cost)
		}
		held, _ := reserve(auth.RoleReadOnly, "a")
		if _, err := reserve(auth.RoleReadOnly, "b"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a second read-only caller has error=%v, expected to wait until its deadline", err)
		}
		for index := range 5 {
			if _, err := reserve(auth.RoleGameServer, "c"); (err == nil) != (index < 4) {
				t.Errorf("a game server's request %d has error=%v, expected room for four", index, err)
			}
		}
		time.AfterFunc(time.Millisecond, held.Release)
		if _, err := reserve(auth.RoleReadOnly, "b"); err != nil {
			t.Errorf("error = %v after the release, expected none", err)
		}
		synctest.Wait()
	})
}

func TestCallWithoutATokenEvictsTheOldestOpenOne(t *testing.T) {
	t.Parallel()
	account := NewAccounts(Config{}).Find(t.Context())
	var calls []context.Context
	for index := range 35 {
		ctx, cancel := context.WithCancel(t.Context())
		if _, err := account.Reserve(ctx, Cost{Resource: Calls, Amount: 1, Cancel: cancel}); err != nil {
			t.Fatal(err)
		}
		if calls = append(calls, ctx); index == 10 {
			cancel()
		}
	}
	for index, ctx := range calls {
		if hasEnded := ctx.Err() != nil; hasEnded != (index < 2 || index == 10) {
			t.Errorf("call %d has_ended=%t, expected only the two oldest and call 10 to have ended", index, hasEnded)
		}
	}
}

func TestConcurrentRPCsOfOneCallerShareOneAccount(t *testing.T) {
	t.Parallel()
	accounts := NewAccounts(Config{})
	var holderCount atomic.Int32
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range 5000 {
				account := accounts.Open(auth.RolePlayer, "europe:1")
				reservation, err := account.Reserve(t.Context(), Cost{Resource: BufferedBytes, Amount: 4 << 20})
				if account.Close(); err == nil {
					if count := holderCount.Add(1); count > 1 {
						t.Errorf("%d RPCs hold the caller's whole limit at once", count)
					}
					holderCount.Add(-1)
					reservation.Release()
				}
			}
		})
	}
	if group.Wait(); len(accounts.open) != 1 {
		t.Errorf("open accounts = %v, expected only the anonymous one", accounts.open)
	}
}

func BenchmarkAdmitCall(b *testing.B) {
	for _, role := range []auth.Role{auth.RoleGameServer, auth.RolePlayer} {
		b.Run(fmt.Sprint("role=", role), func(b *testing.B) {
			accounts := NewAccounts(Config{PlayerRequestsPerSecond: 1 << 30})
			b.ReportAllocs()
			for b.Loop() {
				account := accounts.Open(role, "subject")
				reservation, _ := account.Reserve(b.Context(), Cost{Resource: Calls, Amount: 1})
				reservation.Release()
				account.Close()
			}
		})
	}
}

func TestPlayerIsLimitedByTheWorkOfItsRequests(t *testing.T) {
	t.Parallel()
	virtualtime.RunTest(t, func(t *testing.T) {
		accounts := NewAccounts(Config{})
		for _, test := range []struct {
			role          auth.Role
			cost          uint32
			expectedCount int
		}{{auth.RolePlayer, 500, 200}, {auth.RolePlayer, 5000, 24}, {auth.RolePlayer, 1 << 30, 12}, {auth.RoleReadOnly, 5000, 200}} {
			admittedCount := 0
			for range 200 {
				account := accounts.Open(test.role, fmt.Sprint(test.cost))
				if reservation, err := account.Reserve(t.Context(), Cost{Resource: Calls, Amount: 1}); err == nil {
					admittedCount++
					account.ChargeWork(test.cost)
					reservation.Release()
				} else if !strings.Contains(err.Error(), "10000 cost units per second") {
					t.Fatal(err)
				}
				account.Close()
				time.Sleep(time.Second / DefaultPlayerRequestsPerSecond)
			}
			if admittedCount != test.expectedCount {
				t.Errorf("%+v: admittedCount=%d in 10 s", test, admittedCount)
			}
		}
	})
}

func TestUnreadResponsesOfManyPlayersAreBoundedTogether(t *testing.T) {
	t.Parallel()
	accounts, large := NewAccounts(Config{}), Cost{Resource: BufferedBytes, Amount: 1 << 20}
	var unread []*Reservation
	for index := range 1000 {
		reservations, _ := reserveAll(t, accounts.Open(auth.RolePlayer, fmt.Sprint(index)), large)
		unread = append(unread, reservations...)
	}
	if len(unread) != 256 {
		t.Errorf("1,000 players have %d MiB, expected 256", len(unread))
	}
	bystander := accounts.Open(auth.RolePlayer, "bystander")
	small, err := reserveAll(t, bystander, Cost{Resource: BufferedBytes, Amount: 16 << 10})
	if len(small) != 4 || !strings.Contains(err.Error(), "limit of 65536 bytes") {
		t.Errorf("another player has %d responses of 16 KiB and then error=%v, expected 4", len(small), err)
	}
	unread[0].Release()
	if _, err := bystander.Reserve(t.Context(), large); err != nil {
		t.Errorf("error=%v below the total", err)
	}
}
