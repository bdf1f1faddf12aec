package main

import (
	"fmt"

	"github.com/sulvane/sunreach/internal/lab/checker"
)

type checkCommand struct {
	File string `arg:"" type:"existingfile" help:"A history written by bench --history. Concatenate the files of several generators."`
	JSON bool   `name:"json" help:"Print the report as JSON."`
}

func (c *checkCommand) Run() error {
	report, err := checker.CheckFile(c.File)
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(report)
	} else {
		err = report.WriteText(standardOutput)
	}
	if err == nil && report.ViolationCount+len(report.ExceededLimits) > 0 {
		err = fmt.Errorf("the check failed with violation_count=%d and exceeded_limit_count=%d", report.ViolationCount, len(report.ExceededLimits))
	}
	return err
}
