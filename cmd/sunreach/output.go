package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"text/tabwriter"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// standardOutput keeps the first error of a write, so that no command succeeds with its output lost.
var standardOutput = &checkedWriter{target: os.Stdout}

type checkedWriter struct {
	target     io.Writer
	firstError atomic.Pointer[error]
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	count, err := w.target.Write(data)
	if err != nil {
		w.firstError.CompareAndSwap(nil, &err)
	}
	return count, err
}

func (w *checkedWriter) getError() error {
	if err := w.firstError.Load(); err != nil {
		return fmt.Errorf("the command has run, but its output is lost: %w", *err)
	}
	return nil
}

func printJSON(value any) error {
	encoder := json.NewEncoder(standardOutput)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// printMessage prints message as the HTTP API encodes it.
func printMessage(message proto.Message) error {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)
	if err != nil {
		return err
	}
	return printJSON(json.RawMessage(encoded))
}

// table prints aligned columns, and an empty line after them.
type table struct{ writer *tabwriter.Writer }

func newTable(headings ...any) table {
	output := table{writer: tabwriter.NewWriter(standardOutput, 0, 0, 2, ' ', 0)}
	output.addRow(headings...)
	return output
}

func (t table) addRow(values ...any) {
	cells := make([]string, len(values))
	for index, value := range values {
		cells[index] = fmt.Sprint(value)
	}
	fmt.Fprintln(t.writer, strings.Join(cells, "\t"))
}

func (t table) print() {
	_ = t.writer.Flush()
	fmt.Fprintln(standardOutput)
}
