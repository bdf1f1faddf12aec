package panics

import (
	"errors"
	"io"
	"testing"
)

func TestPanicOfAGroupsGoroutineReachesItsWaiterOnce(t *testing.T) {
	var group WaitGroup
	initialCount, hasOtherEnded := GetCount(), false
	group.Go(func() { panic("injected") })
	group.Go(func() { hasOtherEnded = true })
	if err := Catch(group.Wait); err == nil || err.Error() != "panic: injected" || !hasOtherEnded || GetCount() != initialCount+1 {
		t.Errorf("error=%v has_other_ended=%t count=%d, expected the panic, true and %d", err, hasOtherEnded, GetCount(), initialCount+1)
	}
	if err := Catch(group.Wait); err != nil {
		t.Errorf("a second Wait has error=%v, expected none", err)
	}
	if err := CatchError(func() error { return io.EOF }); !errors.Is(err, io.EOF) {
		t.Errorf("error=%v, expected the result of the function", err)
	}
}
