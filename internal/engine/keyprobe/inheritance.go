package keyprobe

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/inheritance"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/queries"
)

func (p probe) inheritForWrite() {
	write := p.decodeWrite()
	if write == nil {
		return
	}
	query := queries.InheritanceQuery{Player: write.Player, Key: string(p.call.IdempotencyKey), Operation: write.Operation, Target: write.Target, Serial: write.Serial}
	p.readInheritance(query, func(encoded []byte) {
		write.Inheritance = encoded
		p.resumeWrite(write)
	})
}

func (p probe) inheritForStatus() {
	request := p.call.Query.GetGetRequestStatus()
	player, err := p.layout.ParsePlayer(request.GetPlayer())
	if err != nil {
		p.refuseCall(command.NewResult(command.CodeUnavailable))
		return
	}
	query := queries.InheritanceQuery{Player: player, Key: request.GetIdempotencyKey(), IncludesPlayerWrites: request.GetIncludePlayerWrites()}
	p.readInheritance(query, func(encoded []byte) {
		query.Inheritance = encoded
		p.submitRead(player, query.BuildRequest(), func(step *rpc.Call) {
			p.call.Result = step.Result
			p.call.SetResponse(step.Response)
			p.router.CompleteCall(p.call)
		})
	})
}

// readInheritance asks query.Player, and then all of its earlier IDs at once. It calls done with the encoded inheritance.Inheritance, or refuses the call.
func (p probe) readInheritance(query queries.InheritanceQuery, done func(encoded []byte)) {
	player := query.Player
	keyID := cmp.Or(command.NewCanonicalKeyID(player, query.Key), command.NewKeyID(player, query.Key))
	p.readReports(query, []topology.PlayerID{player}, func(own []inheritance.Report) {
		current := &own[0]
		p.readReports(query, slices.Concat(current.Predecessors, current.Announcers), func(reports []inheritance.Report) {
			predecessors, announcers := reports[:len(current.Predecessors)], reports[len(current.Predecessors):]
			switch merged, isFinal := inheritance.Merge(predecessors, current, keyID); {
			case slices.ContainsFunc(announcers, func(announcer inheritance.Report) bool { return announcer.Successor == player }):
				p.refuseCall(command.NewResult(command.CodePlayerMoving))
			case !isFinal:
				p.refuseCall(command.NewResult(command.CodeUnavailable))
			default:
				done(merged.Append(nil))
			}
		})
	})
}

// readReports sends query for each of players at once. It calls done with their reports, or refuses the call at the first failure.
func (p probe) readReports(query queries.InheritanceQuery, players []topology.PlayerID, done func([]inheritance.Report)) {
	reports, missingCount, hasFailed := make([]inheritance.Report, len(players)), len(players), false
	if len(players) == 0 {
		done(nil)
	}
	for index, player := range players {
		query.Player = player
		p.submitRead(player, query.BuildRequest(), func(step *rpc.Call) {
			var err error
			switch reports[index], err = queries.DecodeReport(step.Response); {
			case hasFailed:
			case err != nil:
				hasFailed = true
				p.refuseCall(step.Result)
			default:
				if missingCount--; missingCount == 0 {
					done(reports)
				}
			}
		})
	}
}
