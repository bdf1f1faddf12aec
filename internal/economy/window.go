package economy

import (
	"sync"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
)

// windowLength is the number of steps whose records are prefetched together.
const windowLength = 32

// window has the decoded commands and messages of an entry that execute next.
type window struct {
	steps  [windowLength]step
	length int
}

// windowPool lets the shards that one thread applies in a round use the same cache lines.
var windowPool = sync.Pool{New: func() any { return new(window) }}

// step is one command or message.
type step struct {
	stepRecords
	isCommand bool
	evidence  []byte
	command   command.Command
	incoming  message.Incoming
}

// pushCommand adds a command, whose result will be appended to the output.
func (s *State) pushCommand(encoded, evidence []byte) {
	next := s.addStep()
	next.isCommand, next.evidence = true, evidence
	if request := &next.command; request.Decode(encoded) != nil || request.GetMinVersion() > s.context.Version ||
		!request.IsValid(s.context.Layout) || s.context.Shards.GetPlayerShard(request.Player) != s.context.Shard {
		request.Operation = 0
		return
	}
	s.predictCommandRecords(&next.command, &next.stepRecords)
}

// pushMessage adds a message from another shard.
func (s *State) pushMessage(source topology.ShardID, encoded []byte) {
	next := s.addStep()
	next.isCommand = false
	s.requireValidMessage(&next.incoming, next.incoming.Decode(source, encoded))
	s.predictMessageRecords(&next.incoming, &next.stepRecords)
}

func (s *State) addStep() *step {
	if s.window.length == windowLength {
		s.executeWindow()
	}
	next := &s.window.steps[s.window.length]
	next.stepRecords = stepRecords{}
	s.window.length++
	return next
}

// executeWindow executes the steps in order, and empties the window.
func (s *State) executeWindow() {
	steps := s.window.steps[:s.window.length]
	s.prefetchRecords(steps)
	for index := range steps {
		current := &steps[index]
		s.holdings.ExpectPlayers(current.owner.row, current.partner.row)
		if current.isCommand {
			s.applyMeasuredCommand(&current.command, current.evidence)
			continue
		}
		s.applyMessage(&current.incoming)
		s.deliverLocalMessages()
	}
	s.window.length = 0
}
