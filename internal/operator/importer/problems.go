package importer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// maxProblemCount is the number of different problems at which a check stops.
const maxProblemCount = 50

// lineError is a problem with one row or player, after which the file can be read on.
type lineError struct {
	line int
	err  error
}

func (e *lineError) Error() string { return fmt.Sprintf("line %d: %v", e.line, e.err) }

var errTooManyProblems = fmt.Errorf("the check stopped after %d different problems", maxProblemCount)

// problemSet is keyed by the message, so that one misspelled asset does not hide other problems.
type problemSet map[string]*problem

type problem struct {
	first       *lineError
	repeatCount int
}

func (p problemSet) addProblem(found *lineError) error {
	if known := p[found.err.Error()]; known != nil {
		known.repeatCount++
	} else if len(p) == maxProblemCount {
		return errTooManyProblems
	} else {
		p[found.err.Error()] = &problem{first: found}
	}
	return nil
}

// joinProblems returns the problems in file order, or nil.
func (p problemSet) joinProblems() error {
	var errs []error
	for _, next := range slices.SortedFunc(maps.Values(p), func(a, b *problem) int { return cmp.Compare(a.first.line, b.first.line) }) {
		if next.repeatCount > 0 {
			errs = append(errs, fmt.Errorf("%w (and on %d more lines)", next.first, next.repeatCount))
		} else {
			errs = append(errs, next.first)
		}
	}
	return errors.Join(errs...)
}
