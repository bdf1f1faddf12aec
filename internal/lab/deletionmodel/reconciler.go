package deletionmodel

import "slices"

// lead commits the entry that settles the last change, or any next change that the reconciler could select.
func (m *model) lead(actor int) {
	s, configurations := m.current, m.getConfigurations()
	current := configurations[len(configurations)-1]
	switch {
	case !current.isVoter(actor, s.nodes[actor].id):
	case s.logLength%2 == 1:
		m.commitEntry(actor, *s, "%[1]c settles configuration %[3]d on %[2]v")
	case len(configurations)-2 == int(m.changeCount):
	case current.isJoint():
		next := configuration{voters: current.voters, learners: current.learners, version: current.version}
		for index, id := range current.outgoing {
			if id != 0 && id != current.voters[index] {
				next.learners[index] = id
			}
		}
		m.commitChange(actor, *s, next, 0)
	default:
		for version := current.version; int(version) < len(m.placements); version++ {
			current.version = version
			m.changeLearners(actor, current)
			m.changeVoters(actor, current)
		}
	}
}

func (m *model) changeLearners(actor int, current configuration) {
	expected, joined := m.placements[current.version], *m.current
	if !m.repairsOnlyPlacement {
		expected |= m.getExpectedCellNodes(actor, current)
	}
	removed, added := current, current
	for index := range m.nodeCount {
		switch self := &joined.nodes[index]; {
		case current.learners[index] != 0:
			if !expected.contains(index) || self.id != current.learners[index] {
				removed.learners[index] = 0
			}
		case expected.contains(index) && self.logLength == 0 && !self.isRemoved:
			self.id = m.histories[joined.historyID].lastIDs[index] + 1
			added.learners[index] = self.id
			if m.saveTopology(self, current.version); m.dropsTombstoneOnJoin {
				self.tombstone = 0
			}
		}
	}
	if removed != current {
		m.commitChange(actor, *m.current, removed, 0)
	} else if added != current {
		m.commitChange(actor, joined, added, 0)
	}
}

// changeVoters tries each set of listCandidateSets.
func (m *model) changeVoters(actor int, current configuration) {
	s, placement := m.current, m.placements[current.version]
	var ready replicaSet
	cellNodes, fillers := m.getCellNodes(m.getCell(actor), current.version), m.getExpectedCellNodes(actor, current)
	if m.fillsFromPlacement {
		fillers = placement
	}
	filled, isServing := current.voters, true
	for index := range m.nodeCount {
		self := &s.nodes[index]
		if ready[index] = current.voters[index]; self.id == current.learners[index] && self.isRunning() && self.logLength == s.logLength {
			ready[index] = self.id
		}
		if current.voters[index] == 0 && fillers.contains(index) && filled.getNodes().count() < cellNodes.count() {
			filled[index] = ready[index]
		}
		if current.voters[index] != 0 && current.voters[index] != self.id && current.voters.getNodes().count() == 2 {
			isServing = false
		}
	}
	propose := func(voters replicaSet, demotionCount uint8) {
		next := configuration{voters: voters, outgoing: current.voters, learners: current.learners, version: current.version}
		for index, id := range voters {
			if id == next.learners[index] {
				next.learners[index] = 0
			}
		}
		if voters != current.voters {
			m.commitChange(actor, *s, next, demotionCount)
		}
	}
	propose(filled, 0)
	for _, nodes := range [...]nodeSet{current.voters.getNodes(), placement, cellNodes} {
		if selected := ready.selectNodes(nodes); selected.getNodes() == nodes || nodes == placement && !isServing && 2*selected.getNodes().count() > nodes.count() {
			propose(selected, 0)
		}
	}
	if m.histories[s.historyID].demotionCount < m.demotionCount && current.voters.getNodes().count()%2 == 1 {
		for index, id := range current.voters {
			if voters := current.voters; id != 0 && index != actor && s.nodes[index].id == id {
				voters[index] = 0
				propose(voters, 1)
			}
		}
	}
}

func (m *model) getCell(node int) nodeSet {
	return m.cells[slices.IndexFunc(m.cells, func(cell nodeSet) bool { return cell.contains(node) })]
}

// getCellNodes returns the nodes of cell that are not departing in a version of the topology: its last placement until then, or its first.
func (m *model) getCellNodes(cell nodeSet, version uint8) (nodes nodeSet) {
	for index, placement := range m.placements {
		if placement&cell != 0 && (nodes == 0 || index <= int(version)) {
			nodes = placement
		}
	}
	return nodes
}

// getExpectedCellNodes is listExpectedCellNodes for the cell of the leader, actor.
func (m *model) getExpectedCellNodes(actor int, current configuration) nodeSet {
	cell := m.getCell(actor)
	nodes, members := m.getCellNodes(cell, current.version), current.voters.getNodes()
	if members.count() < nodes.count() {
		members |= current.learners.getNodes()
	}
	return nodes | members&cell
}
