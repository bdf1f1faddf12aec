package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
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
	output := table{writer: tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)}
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
	fmt.Println()
}
