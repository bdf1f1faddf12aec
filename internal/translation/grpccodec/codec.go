// Package grpccodec is the gRPC codec of servers and clients. It uses the
// generated vtprotobuf methods, and lets the batch stream encode and decode
// its messages element by element, without allocating them.
package grpccodec

import (
	"fmt"
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// bufferPool has finer tiers than gRPC's default pool, which zeroes a whole
// 1 MiB buffer for any message over 32 KiB.
var bufferPool = mem.NewTieredBufferPool(1<<11, 1<<12, 1<<13, 1<<14, 1<<15, 1<<16, 1<<17, 1<<18, 1<<20)

// Frame is an encoded protobuf message. Sending copies Data, and receiving
// overwrites it, so one Frame serves a whole stream.
type Frame struct {
	Data []byte
}

// Message is a protobuf message with vtprotobuf's methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}

// Codec implements encoding.CodecV2 in the standard protobuf wire format.
type Codec struct{}

// Name returns the content subtype.
func (Codec) Name() string { return "proto" }

// Marshal encodes a Frame or a protobuf message. It takes ownership of a mem.BufferSlice, which is already encoded.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	var data []byte
	var err error
	switch message := value.(type) {
	case mem.BufferSlice:
		return message, nil
	case *Frame:
		return mem.BufferSlice{mem.Copy(message.Data, bufferPool)}, nil
	case Message:
		data = AppendMessage(nil, message)
	case proto.Message:
		data, err = proto.Marshal(message)
	default:
		err = fmt.Errorf("cannot marshal a value of type %T", value)
	}
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

// Unmarshal decodes data into a Frame or a protobuf message.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	if frame, isFrame := value.(*Frame); isFrame {
		frame.Data = slices.Grow(frame.Data[:0], data.Len())[:data.Len()]
		data.CopyTo(frame.Data)
		return nil
	}
	buffer := data.MaterializeToBuffer(bufferPool)
	defer buffer.Free()
	switch message := value.(type) {
	case Message:
		return message.UnmarshalVT(buffer.ReadOnlyData())
	case proto.Message:
		return proto.Unmarshal(buffer.ReadOnlyData(), message)
	default:
		return fmt.Errorf("cannot unmarshal into a value of type %T", value)
	}
}

// AppendMessage appends the encoding of message to buffer.
func AppendMessage(buffer []byte, message Message) []byte {
	return appendSizedMessage(buffer, message, message.SizeVT())
}

func appendSizedMessage(buffer []byte, message Message, sizeBytes int) []byte {
	buffer = slices.Grow(buffer, sizeBytes)[:len(buffer)+sizeBytes]
	if _, err := message.MarshalToSizedBufferVT(buffer); err != nil {
		// Generated code fails only on nested types without vtprotobuf methods.
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return buffer
}
