package replication_test

import (
	"encoding/binary"
	"hash/fnv"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const registerCount = 64

// registerMachine mixes each entry into one of its registers, so its digest
// depends on every entry and on every checkpointed record.
type registerMachine struct {
	cluster      *cluster
	shard        topology.ShardID
	appliedIndex uint64
	registers    [registerCount]uint64
	checkpointed [registerCount]uint64
	rows         rowWriter

	pendingBatch       *kv.Batch
	remainingStepCount int
	// Each proposal adds cluster.stateBytesPerProposal to unwrittenBytes. storingBytes belong to pendingBatch.
	unwrittenBytes, storingBytes int
}

func loadRegisters(reader kv.Reader) (registers [registerCount]uint64, err error) {
	err = reader.Scan([]byte{kv.SpaceState}, []byte{kv.SpaceState, registerCount}, func(key, value []byte) bool {
		registers[key[1]] = binary.LittleEndian.Uint64(value)
		return true
	})
	return registers, err
}

func computeDigest(registers [registerCount]uint64) uint64 {
	digest := uint64(0)
	for _, register := range registers {
		digest = digest*1_000_003 + register
	}
	return digest
}

func (m *registerMachine) Apply(index, term uint64, data []byte) {
	if index != m.appliedIndex+1 {
		m.cluster.failf("shard=%s applied index=%d after index=%d", m.shard, index, m.appliedIndex)
	}
	if data != nil && len(data)%len(encodeProposal(0)) != 0 {
		m.cluster.failf("shard=%s got data=%x at index=%d, which is no proposal", m.shard, data, index)
	}
	m.appliedIndex = index
	hash := fnv.New64a()
	hash.Write(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, m.registers[index%registerCount]), term))
	hash.Write(data)
	m.registers[index%registerCount] = hash.Sum64()
	if m.cluster.shouldPanic != nil && m.cluster.shouldPanic(m, index) {
		m.registers[0]++ // Any later use of this state differs from the other replicas'.
		panic("injected")
	}
	m.cluster.recordApply(m.shard, index, computeDigest(m.registers), data != nil)
	m.rows.addRow(index, computeDigest(m.registers))
	if data != nil {
		m.unwrittenBytes += m.cluster.stateBytesPerProposal[m.shard]
		m.cluster.peakHeldBytes = max(m.cluster.peakHeldBytes, m.unwrittenBytes+m.storingBytes)
	}
}

func (m *registerMachine) GetUnwrittenBytes() int { return m.unwrittenBytes }

func (m *registerMachine) BeginCheckpoint() {
	if m.pendingBatch != nil {
		m.cluster.failf("shard=%s began a checkpoint during another", m.shard)
	}
	m.pendingBatch, m.remainingStepCount = &kv.Batch{}, 3
	m.storingBytes, m.unwrittenBytes = m.unwrittenBytes, 0
	for index, register := range m.registers {
		if register != m.checkpointed[index] {
			m.pendingBatch.Set([]byte{kv.SpaceState, byte(index)}, binary.LittleEndian.AppendUint64(nil, register))
		}
	}
	m.checkpointed = m.registers
	m.rows.writeCheckpoint(m.pendingBatch, m.cluster.retainedUnitCount)
}

func (m *registerMachine) ContinueCheckpoint() *kv.Batch {
	if m.remainingStepCount--; m.remainingStepCount > 0 {
		return nil
	}
	return m.pendingBatch
}

func (m *registerMachine) GetRowChecksum() (sum uint64) {
	for index, register := range m.checkpointed {
		if register != 0 {
			sum += rowLayout{}.HashRow([]byte{kv.SpaceState, byte(index)}, binary.LittleEndian.AppendUint64(nil, register))
		}
	}
	return sum
}

func (m *registerMachine) FinishCheckpoint() { m.pendingBatch, m.storingBytes = nil, 0 }
