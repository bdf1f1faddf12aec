package expectedfailure

import (
	"errors"
	"testing"
)

type recordingTest struct {
	testing.TB
	hasFailed bool
}

func (r *recordingTest) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyRequireFailsWhenTheBugDoesNotShow(t *testing.T) {
	for index, testCase := range []struct {
		mark           func(testing.TB, string, error)
		failure        error
		expectedToFail bool
	}{
		{Require, errors.New("wrong answer"), false}, {Require, nil, true}, {Allow, errors.New("wrong answer"), false}, {Allow, nil, false},
	} {
		recorded := &recordingTest{TB: t}
		if testCase.mark(recorded, "example", testCase.failure); recorded.hasFailed != testCase.expectedToFail {
			t.Errorf("case %d: hasFailed=%t, expected %t", index, recorded.hasFailed, testCase.expectedToFail)
		}
	}
}
