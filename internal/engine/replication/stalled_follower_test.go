package replication_test

import (
	"testing"
	"time"
)

func TestFollowerAcceptsAppendsDuringASlowWriteOnlyIfCommitsNeedIt(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		writeAge           time.Duration
		isNeeded, expected bool
	}{{time.Second, true, true}, {time.Second, false, false}, {4200 * time.Millisecond, true, false}} {
		c := newSingleShardCluster(t, 3)
		if test.isNeeded {
			c.getNode(2).kill()
		}
		stalled := c.getNode(3)
		c.runFor(100 * time.Millisecond)
		stalled.stalledUntil = c.now + time.Hour
		c.runFor(test.writeAge)
		lastIndex := stalled.getReplicaStatus().LastIndex
		if c.runFor(500 * time.Millisecond); (stalled.getReplicaStatus().LastIndex > lastIndex) != test.expected {
			c.failf("%+v: accepts_appends=%t", test, !test.expected)
		}
	}
}

// The follower learns that the change is committed, and cannot apply it before its disk has stored it.
func TestRestartDoesNotWaitForFollowerThatStallsDuringAMembershipChange(t *testing.T) {
	t.Parallel()
	c := newSingleShardCluster(t, 5)
	stalled, restarted := c.getNode(4), c.getNode(3)
	c.getNode(5).kill()
	c.runFor(4800 * time.Millisecond)
	stalled.stalledUntil = c.now + time.Hour
	c.waitUntilDemoted(c.getNode(5))
	restarted.kill()
	restarted.start()
	c.waitUntilWritable()
}
