package simulator

import (
	"testing"
	"time"
)

func TestNodeLearnsTheTopologyFromNodesThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		// Every node that it knows stays silent, as if it had been replaced.
		outdated := s.machines[5]
		restart := s.killNode(outdated)
		heal := s.network.cutLinks(append(s.machines[:5:5], s.machines[6:]...), []*machine{outdated}, false)
		for range 2 {
			next, err := s.world.AddCell(0, s.listSpareMachines(3))
			s.requireNoError(err)
			s.world = next
			s.machines[0].process.post(func() { s.machines[0].process.engine.PublishWorld(next) })
			for _, node := range next.Cells[len(next.Cells)-1].Nodes {
				s.addMachine(node.ID).startProcess()
			}
		}
		restart()
		if s.runFor(25 * time.Second); outdated.disk.world.Version != s.world.Version {
			s.failRun("node=%d stored version=%d, expected %d", outdated.id, outdated.disk.world.Version, s.world.Version)
		}
		heal()
	})
}

func TestOutdatedNodeIgnoresAnUnpublishedRemoval(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		outdated := s.machines[5]
		restart := s.killNode(outdated)
		published := s.world.Clone()
		published.Version++
		s.machines[0].process.post(func() { s.machines[0].process.engine.PublishWorld(published) })
		heal := s.network.cutLinks(s.machines, []*machine{outdated}, false)
		replaced, _ := published.FindNode(s.machines[4].id)
		spare := s.listSpareMachines(1)[0]
		spare.FailureDomain = replaced.FailureDomain
		recorded, err := published.ReplaceNode(replaced.Name, spare)
		s.requireNoError(err)
		s.world = recorded
		s.addMachine(recorded.LastNodeID).startProcess()
		restart()
		if s.runFor(25 * time.Second); outdated.disk.world.Version == recorded.Version {
			s.failRun("node=%d stored the unpublished version=%d", outdated.id, recorded.Version)
		}
		heal()
		s.runFor(10 * time.Second) // The removal is safe once the restarted node votes.
		s.machines[3].process.post(func() { s.machines[3].process.engine.PublishWorld(recorded) })
	})
}

func TestRestartedNodeConfirmsItsTopologyWithAPeer(t *testing.T) {
	t.Parallel()
	runCase(t, func(s *script) {
		restarted := s.machines[5]
		heal := s.network.cutLinks(s.machines, []*machine{restarted}, false)
		s.runFor(time.Second) // The frames in flight arrive.
		s.killNode(restarted)()
		if s.runFor(3 * time.Second); restarted.process.engine.GetReadiness().TopologyVersion != 0 {
			s.failRun("node=%d reports a confirmed topology without a peer", restarted.id)
		}
		heal()
		if s.runFor(3 * time.Second); restarted.process.engine.GetReadiness().TopologyVersion != s.world.Version {
			s.failRun("node=%d reports no confirmed topology after the heal", restarted.id)
		}
	})
}
