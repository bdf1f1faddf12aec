package history

import (
	"encoding/json"
	"errors"
	"io"
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// History is a recorded history. It holds the low-volume records; the Scan
// methods stream the others. They call visit from workerCount goroutines, each
// with its own workerIndex. visit may retain decoded messages, but no other argument.
type History struct {
	Setup        Setup
	Faults       []Fault
	Measurements []Measurement
	Dumps        []Dump
	CellRestores []CellRestore
	// MaxClockStep is the magnitude of the largest recorded step of a wall clock.
	MaxClockStep time.Duration

	source io.ReaderAt
	blocks []block
	// clockStepAfter is a time by which no wall clock had stepped.
	clockStepAfter hlc.Timestamp
}

// Open reads the index and the low-volume records of a history of sizeBytes bytes.
func Open(source io.ReaderAt, sizeBytes int64) (*History, error) {
	blocks, err := listBlocks(source, sizeBytes)
	if err != nil {
		return nil, err
	}
	history := &History{source: source, blocks: blocks}
	if err := scanBlocks(source, blocks, kindEvent, 1, history.addEvent); err != nil {
		return nil, err
	}
	if len(history.Setup.Layout) == 0 {
		return nil, errors.New("history has no setup record")
	}
	return history, nil
}

func (h *History) addEvent(_ int, encoded []byte) error {
	var record event
	err := json.Unmarshal(encoded, &record)
	switch {
	case record.Setup != nil:
		h.Setup = *record.Setup
	case record.Fault != nil:
		h.Faults = append(h.Faults, *record.Fault)
	case record.Measurement != nil:
		h.Measurements = append(h.Measurements, *record.Measurement)
	case record.CellRestore != nil:
		h.CellRestores = append(h.CellRestores, *record.CellRestore)
	case record.Dump != nil:
		h.Dumps = append(h.Dumps, *record.Dump)
	case record.ClockStep != 0:
		if h.MaxClockStep == 0 || record.ClockStepAfter < h.clockStepAfter {
			h.clockStepAfter = record.ClockStepAfter
		}
		h.MaxClockStep = max(h.MaxClockStep, record.ClockStep.Abs())
	}
	return err
}

// GetClockStep returns how far a wall clock may have stepped by the completion of call.
func (h *History) GetClockStep(call Call) time.Duration {
	if call.Completed <= h.clockStepAfter {
		return 0
	}
	return h.MaxClockStep
}

// GetCallSizeBytes returns the compressed size of all recorded calls.
func (h *History) GetCallSizeBytes() int64 {
	var sizeBytes int64
	for _, location := range h.blocks {
		if location.kind == kindFirstWrite || location.kind == kindRepeatedWrite || location.kind == kindRead {
			sizeBytes += int64(location.length)
		}
	}
	return sizeBytes
}

// EncodedWrite is a Write whose messages have not been decoded.
type EncodedWrite struct {
	Call
	Request, Response []byte
}

// Decode returns a Write that shares no memory with w.
func (w EncodedWrite) Decode() (Write, error) {
	write := Write{w.Call, new(sunreachv1.WriteRequest), new(sunreachv1.WriteResponse)}
	return write, decodeCall(write.Request, write.Response, w.Request, w.Response)
}

// decodeCall makes one copy of both messages, which all of their strings alias.
func decodeCall(request, response interface{ UnmarshalVTUnsafe([]byte) error }, encodedRequest, encodedResponse []byte) error {
	copied := slices.Concat(encodedRequest, encodedResponse)
	return errors.Join(request.UnmarshalVTUnsafe(copied[:len(encodedRequest)]), response.UnmarshalVTUnsafe(copied[len(encodedRequest):]))
}

// ScanWrites visits the write calls whose IsRepeat equals isRepeat. It stops at an error of visit.
func (h *History) ScanWrites(isRepeat bool, workerCount int, visit func(write EncodedWrite) error) error {
	kind := kindFirstWrite
	if isRepeat {
		kind = kindRepeatedWrite
	}
	return h.scanCalls(kind, workerCount, func(_ int, call Call, request, response []byte) error {
		return visit(EncodedWrite{call, request, response})
	})
}

// ScanReads visits the read calls.
func (h *History) ScanReads(workerCount int, visit func(workerIndex int, read Read)) error {
	return h.scanCalls(kindRead, workerCount, func(workerIndex int, call Call, request, response []byte) error {
		read := Read{call, new(sunreachv1.ReadRequest), new(sunreachv1.ReadResponse)}
		if err := decodeCall(read.Request, read.Response, request, response); err != nil {
			return err
		}
		visit(workerIndex, read)
		return nil
	})
}

func (h *History) scanCalls(kind blockKind, workerCount int, visit func(workerIndex int, call Call, request, response []byte) error) error {
	return scanBlocks(h.source, h.blocks, kind, workerCount, func(workerIndex int, records []byte) error {
		call := Call{IsRepeat: kind == kindRepeatedWrite}
		for decoder := wire.NewDecoder(records); decoder.Len() > 0; {
			call.Invoked += hlc.Timestamp(decoder.ReadVarint())
			call.Completed = call.Invoked + hlc.Timestamp(decoder.ReadVarint())
			request, response := decoder.ReadBytes(), decoder.ReadBytes()
			if err := decoder.Err(); err != nil {
				return err
			}
			if err := visit(workerIndex, call, request, response); err != nil {
				return err
			}
		}
		return nil
	})
}

// ScanPlayers visits the players of a dump.
func (h *History) ScanPlayers(phase Phase, workerCount int, visit func(workerIndex int, player *PlayerState)) error {
	kind, _ := phase.getBlockKinds()
	return scanBlocks(h.source, h.blocks, kind, workerCount, func(workerIndex int, records []byte) error {
		var player PlayerState
		for decoder := wire.NewDecoder(records); decoder.Len() > 0; {
			player.Player = topology.PlayerID{Region: topology.RegionID(decoder.ReadUint8()), Account: decoder.ReadUvarint()}
			player.Version, player.PendingCount = decoder.ReadUvarint(), int(decoder.ReadUvarint())
			player.Holdings = player.Holdings[:0]
			var stack Stack
			for range decoder.ReadCount() {
				stack = Stack{Asset: stack.Asset + uint32(decoder.ReadUvarint()), Quantity: decoder.ReadVarint()}
				player.Holdings = append(player.Holdings, Holding{stack, decoder.ReadUvarint(), Location(decoder.ReadUint8())})
			}
			if decoder.Err() != nil || int(player.Player.Region) >= len(h.Setup.Layout) {
				return wire.ErrMalformed
			}
			visit(workerIndex, &player)
		}
		return nil
	})
}

// ScanObjects visits the listings, drops and trades of a dump.
func (h *History) ScanObjects(phase Phase, workerCount int, visit func(workerIndex int, object *sunreachv1.ReadResponse)) error {
	_, kind := phase.getBlockKinds()
	return scanBlocks(h.source, h.blocks, kind, workerCount, func(workerIndex int, records []byte) error {
		for decoder := wire.NewDecoder(records); decoder.Len() > 0; {
			object := new(sunreachv1.ReadResponse)
			if err := errors.Join(object.UnmarshalVT(decoder.ReadBytes()), decoder.Err()); err != nil {
				return err
			}
			visit(workerIndex, object)
		}
		return nil
	})
}
