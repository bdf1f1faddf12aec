package history

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
)

// Recorder writes a history. It is safe for concurrent use.
type Recorder struct {
	readSamplingInterval atomic.Uint32

	mutex  sync.Mutex
	output io.Writer
	err    error
}

// NewRecorder returns a Recorder that passes each block to output in one Write call.
func NewRecorder(output io.Writer) *Recorder { return &Recorder{output: output} }

// Err returns the first error that occurred. A history with an error is incomplete.
func (r *Recorder) Err() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.err
}

// RecordSetup describes the world. Each Recorder of a run records the same
// Setup, before its first read.
func (r *Recorder) RecordSetup(setup Setup) {
	r.readSamplingInterval.Store(setup.ReadSamplingInterval)
	r.recordEvent(event{Setup: &setup})
}

// RecordFault records an injected fault.
func (r *Recorder) RecordFault(fault Fault) { r.recordEvent(event{Fault: &fault}) }

// RecordCellRestore records the restore of lost cells.
func (r *Recorder) RecordCellRestore(restore CellRestore) {
	r.recordEvent(event{CellRestore: &restore})
}

// RecordMeasurement records a timing, which must be finite.
func (r *Recorder) RecordMeasurement(measurement Measurement) {
	r.recordEvent(event{Measurement: &measurement})
}

// RecordClockStep records that the wall clock moved by step against the times of the calls, at some time later than after.
func (r *Recorder) RecordClockStep(step time.Duration, after hlc.Timestamp) {
	r.recordEvent(event{ClockStep: step, ClockStepAfter: after})
}

// RecordDump marks the players and objects of dump.Phase as complete.
func (r *Recorder) RecordDump(dump Dump) { r.recordEvent(event{Dump: &dump}) }

func (r *Recorder) recordEvent(record event) {
	encoded, err := json.Marshal(record)
	r.writeBlock(appendBlock(nil, kindEvent, encoded), err)
}

// writeBlock writes an encoded block, unless encoding it or an earlier one failed.
func (r *Recorder) writeBlock(encoded []byte, encodingError error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = encodingError
	}
	if r.err == nil {
		_, r.err = r.output.Write(encoded)
	}
}

// Writer buffers the high-volume records of one goroutine. It is not safe for
// concurrent use, and retains none of its arguments.
type Writer struct {
	recorder *Recorder
	records  [blockKindCount][]byte
	// lastInvoked is the base of the next call's delta-encoded time in each block.
	lastInvoked [blockKindCount]hlc.Timestamp
	block       []byte
	// encoded saves RecordEncodedRead an allocation.
	encoded   encodedMessage
	readCount uint32
	err       error
}

// NewWriter returns a Writer. The caller flushes it after its last record.
func (r *Recorder) NewWriter() *Writer { return &Writer{recorder: r} }

var unknownResponse = &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_UNKNOWN}

// RecordWrite records one call. A nil response means an unknown outcome.
func (w *Writer) RecordWrite(request *sunreachv1.WriteRequest, response *sunreachv1.WriteResponse, call Call) {
	if response == nil {
		response = unknownResponse
	}
	kind := kindFirstWrite
	if call.IsRepeat {
		kind = kindRepeatedWrite
	}
	w.recordCall(kind, request, response, call)
}

// RecordRead records one answered read, if it is in the sample.
func (w *Writer) RecordRead(request *sunreachv1.ReadRequest, response *sunreachv1.ReadResponse, invoked, completed hlc.Timestamp) {
	if response != nil && w.SampleRead(request) {
		w.recordCall(kindRead, request, response, Call{Invoked: invoked, Completed: completed})
	}
}

// RecordEncodedRead records one answered read for which SampleRead has returned true.
func (w *Writer) RecordEncodedRead(request *sunreachv1.ReadRequest, response []byte, invoked, completed hlc.Timestamp) {
	w.encoded = response
	w.recordCall(kindRead, request, &w.encoded, Call{Invoked: invoked, Completed: completed})
}

// SampleRead reports whether a read is in the sample. It counts the read, so call it once for each.
func (w *Writer) SampleRead(request *sunreachv1.ReadRequest) bool {
	interval := w.recorder.readSamplingInterval.Load()
	return interval <= 1 || w.hashReadSubject(request)%interval == 0
}

func (w *Writer) hashReadSubject(request *sunreachv1.ReadRequest) uint32 {
	switch query := request.Query.(type) {
	case *sunreachv1.ReadRequest_GetPlayer:
		return HashPlayer(query.GetPlayer.GetPlayer())
	case *sunreachv1.ReadRequest_GetListing:
		return HashObject(query.GetListing.GetListingId())
	case *sunreachv1.ReadRequest_GetOrder:
		return HashObject(query.GetOrder.GetOrderId())
	case *sunreachv1.ReadRequest_GetTrade:
		return HashObject(query.GetTrade.GetTradeId())
	default:
		w.readCount++
		return w.readCount
	}
}

// RecordPlayer records one player of a dump.
func (w *Writer) RecordPlayer(phase Phase, player *PlayerState) {
	kind, _ := phase.getBlockKinds()
	records := binary.AppendUvarint(append(w.records[kind], byte(player.Player.Region)), player.Player.Account)
	records = binary.AppendUvarint(records, player.Version)
	records = binary.AppendUvarint(records, uint64(player.PendingCount))
	records = binary.AppendUvarint(records, uint64(len(player.Holdings)))
	var previousAsset uint32
	for _, holding := range player.Holdings {
		// Differences repeat, and so compress better than IDs.
		records, previousAsset = binary.AppendUvarint(records, uint64(holding.Asset-previousAsset)), holding.Asset
		records = binary.AppendVarint(records, holding.Quantity)
		records = append(binary.AppendUvarint(records, holding.Serial), byte(holding.Location))
	}
	w.records[kind] = records
	w.flushBlock(kind, targetBlockSizeBytes)
}

// RecordObject records one listing, drop or trade of a dump.
func (w *Writer) RecordObject(phase Phase, object *sunreachv1.ReadResponse) {
	_, kind := phase.getBlockKinds()
	w.appendMessage(kind, object)
	w.flushBlock(kind, targetBlockSizeBytes)
}

// Flush writes the buffered records.
func (w *Writer) Flush() {
	for kind := range blockKindCount {
		w.flushBlock(kind, 1)
	}
}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

type encodedMessage []byte

func (m *encodedMessage) SizeVT() int { return len(*m) }

func (m *encodedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, *m), nil
}

func (w *Writer) recordCall(kind blockKind, request, response message, call Call) {
	w.records[kind] = binary.AppendVarint(w.records[kind], int64(call.Invoked-w.lastInvoked[kind]))
	w.records[kind] = binary.AppendVarint(w.records[kind], int64(call.Completed-call.Invoked))
	w.lastInvoked[kind] = call.Invoked
	w.appendMessage(kind, request)
	w.appendMessage(kind, response)
	w.flushBlock(kind, targetBlockSizeBytes)
}

func (w *Writer) appendMessage(kind blockKind, value message) {
	size := value.SizeVT()
	records := slices.Grow(binary.AppendUvarint(w.records[kind], uint64(size)), size)
	w.records[kind] = records[:len(records)+size]
	if _, err := value.MarshalToSizedBufferVT(w.records[kind][len(records):]); err != nil {
		w.err = err
	}
}

func (w *Writer) flushBlock(kind blockKind, minSizeBytes int) {
	if len(w.records[kind]) < minSizeBytes {
		return
	}
	w.block = appendBlock(w.block[:0], kind, w.records[kind])
	w.recorder.writeBlock(w.block, w.err)
	w.records[kind], w.lastInvoked[kind] = w.records[kind][:0], 0
}
