package apibench

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/cputime"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

// measurement is what a driver observed. Durations are in nanoseconds in JSON.
type measurement struct {
	Latencies          []time.Duration
	Elapsed, ClientCPU time.Duration
}

// runFunction sends requests, all of one operation, with workerCount in flight.
type runFunction func(ctx context.Context, requests []proto.Message, workerCount int) (measurement, error)

// driver is one client interface. All but the Go client talk to one node, which
// forwards two thirds of the requests.
type driver struct {
	name      string
	isBatched bool
	run       runFunction
}

func openDrivers(ctx context.Context, connected *client.Client, options client.Options, node topology.Node, typeScriptPath string) ([]driver, func() error, error) {
	connection, err := client.Dial(node.GRPCAddress, options)
	if err != nil {
		return nil, nil, err
	}
	gateway := newHTTPDriver(node.HTTPAddress, options)
	drivers := []driver{
		{"stream", true, func(ctx context.Context, requests []proto.Message, workerCount int) (measurement, error) {
			return runStream(ctx, connection, requests, workerCount)
		}},
		{"go", true, runBlocking(func(ctx context.Context, request proto.Message) (err error) {
			if write, isWrite := request.(*sunreachv1.WriteRequest); isWrite {
				_, err = connected.Write(ctx, write)
			} else {
				_, err = connected.Read(ctx, request.(*sunreachv1.ReadRequest))
			}
			return err
		})},
		{"unary", false, runBlocking(func(ctx context.Context, request proto.Message) error {
			method, input := findMethod(request)
			output := method.output.New().Interface()
			if err := connection.Invoke(ctx, method.fullName, input, output); err != nil {
				return checkStatus(err)
			}
			return checkResponse(output)
		})},
		{"http", false, runBlocking(gateway.send)},
	}
	closeScript := func() error { return nil }
	if typeScriptPath != "" {
		script, err := startTypeScriptDriver(ctx, typeScriptPath, node.HTTPAddress, options.Token)
		if err != nil {
			return nil, nil, errors.Join(err, connection.Close())
		}
		drivers, closeScript = append(drivers, driver{"typescript", true, script.run}), script.close
	}
	return drivers, func() error {
		gateway.client.CloseIdleConnections()
		return errors.Join(connection.Close(), closeScript())
	}, nil
}

// unaryMethod is the RPC that has the same request as a write or a query.
type unaryMethod struct {
	name, fullName string
	output         protoreflect.MessageType
}

// unaryMethods is keyed by the lower-case name, which is a query's field name without underscores.
var unaryMethods = func() map[string]unaryMethod {
	methods := map[string]unaryMethod{}
	for _, file := range []protoreflect.FileDescriptor{
		sunreachv1.File_sunreach_v1_economy_service_proto, sunreachv1.File_sunreach_v1_search_proto, sunreachv1.File_sunreach_v1_history_proto,
	} {
		service := file.Services().Get(0)
		for index := range service.Methods().Len() {
			method := service.Methods().Get(index)
			// Generated code registers every message of its file.
			output, _ := protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())
			name := string(method.Name())
			methods[strings.ToLower(name)] = unaryMethod{name, "/" + string(service.FullName()) + "/" + name, output}
		}
	}
	return methods
}()

// findMethod returns the unary RPC for a WriteRequest or ReadRequest, and its input.
func findMethod(request proto.Message) (unaryMethod, proto.Message) {
	if _, isWrite := request.(*sunreachv1.WriteRequest); isWrite {
		return unaryMethods["write"], request
	}
	message := request.ProtoReflect()
	query := message.WhichOneof(message.Descriptor().Oneofs().Get(0))
	return unaryMethods[strings.ReplaceAll(string(query.Name()), "_", "")], message.Get(query).Message().Interface()
}

// errRetryable marks a response after which the API tells a client to repeat its request.
var errRetryable = errors.New("the result is not final")

// isRetryable reports whether failure is a refusal or an unknown outcome.
func isRetryable(failure *sunreachv1.Error) bool {
	return failure.GetRetryAfterMs() > 0 || failure.GetCode() == command.CodeUnknown.String()
}

func checkResponse(response proto.Message) error {
	write, isWrite := response.(*sunreachv1.WriteResponse)
	read, _ := response.(*sunreachv1.ReadResponse)
	if isRetryable(write.GetError()) || isRetryable(read.GetError()) || write.GetOutcome() == sunreachv1.Outcome_OUTCOME_PENDING {
		return fmt.Errorf("%w: response is {%v}", errRetryable, response)
	}
	if isWrite && write.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK || read.GetError() != nil {
		return fmt.Errorf("response is {%v}; expected OUTCOME_OK", response)
	}
	return nil
}

// checkStatus marks the error of a unary RPC that should be repeated.
func checkStatus(err error) error {
	for _, element := range status.Convert(err).Details() {
		if failure, isFailure := element.(*sunreachv1.Error); isFailure && isRetryable(failure) {
			return errors.Join(errRetryable, err)
		}
	}
	return err
}

// measureRun times run, which fills in the latency of each of count requests.
func measureRun(count int, run func(latencies []time.Duration) error) (measurement, error) {
	latencies, startCPU, startTime := make([]time.Duration, count), cputime.GetProcessTime(), time.Now()
	err := run(latencies)
	return measurement{latencies, time.Since(startTime), cputime.GetProcessTime() - startCPU}, err
}

// runBlocking drives an interface that has one call per request.
func runBlocking(send func(context.Context, proto.Message) error) runFunction {
	return func(ctx context.Context, requests []proto.Message, workerCount int) (measurement, error) {
		return measureRun(len(requests), func(latencies []time.Duration) error {
			var nextIndex atomic.Int64
			group, ctx := errgroup.WithContext(ctx)
			for range workerCount {
				group.Go(func() (err error) {
					for index := nextIndex.Add(1) - 1; err == nil && int(index) < len(requests); index = nextIndex.Add(1) - 1 {
						sentAt := time.Now()
						for err = send(ctx, requests[index]); errors.Is(err, errRetryable) && time.Since(sentAt) < callTimeout; {
							time.Sleep(retryDelay)
							err = send(ctx, requests[index])
						}
						latencies[index] = time.Since(sentAt)
					}
					return err
				})
			}
			return group.Wait()
		})
	}
}

// runStream drives the Batch RPC with the generated messages, as a client in
// another language would: each response message triggers one request message.
func runStream(ctx context.Context, connection *grpc.ClientConn, requests []proto.Message, workerCount int) (measurement, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := sunreachv1.NewEconomyServiceClient(connection).Batch(ctx)
	if err != nil {
		return measurement{}, err
	}
	return measureRun(len(requests), func(latencies []time.Duration) error {
		startTime := time.Now()
		for sentCount, answeredCount := 0, 0; answeredCount < len(requests); {
			if end := min(answeredCount+workerCount, len(requests)); end > sentCount {
				// Recv reports the cause of a failed send.
				_ = stream.Send(buildBatch(requests, sentCount, end))
				for sentAt := time.Since(startTime); sentCount < end; sentCount++ {
					latencies[sentCount] = -sentAt
				}
			}
			response, err := stream.Recv()
			if err != nil {
				return err
			}
			answeredAt := time.Since(startTime)
			var retries sunreachv1.BatchRequest
			for position, id := range append(response.GetWriteIds(), response.GetReadIds()...) {
				if writeCount := len(response.GetWrites()); position < writeCount {
					err = checkResponse(response.GetWrites()[position])
				} else {
					err = checkResponse(response.GetReads()[position-writeCount])
				}
				switch latency := latencies[id] + answeredAt; {
				case err == nil:
					latencies[id] = latency
					answeredCount++
				case errors.Is(err, errRetryable) && latency < callTimeout:
					addRequest(&retries, id, requests[id])
				default:
					return err
				}
			}
			if len(retries.Writes)+len(retries.Reads) > 0 {
				time.Sleep(retryDelay)
				_ = stream.Send(&retries)
			}
		}
		return nil
	})
}

func buildBatch(requests []proto.Message, start, end int) *sunreachv1.BatchRequest {
	batch := &sunreachv1.BatchRequest{}
	for index := start; index < end; index++ {
		addRequest(batch, uint64(index), requests[index])
	}
	return batch
}

func addRequest(batch *sunreachv1.BatchRequest, id uint64, request proto.Message) {
	switch request := request.(type) {
	case *sunreachv1.WriteRequest:
		batch.WriteIds, batch.Writes = append(batch.WriteIds, id), append(batch.Writes, request)
	case *sunreachv1.ReadRequest:
		batch.ReadIds, batch.Reads = append(batch.ReadIds, id), append(batch.Reads, request)
	}
}
