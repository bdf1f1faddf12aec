// Package procedures tests the operator's procedures on real processes, under
// load, with the history checker on. It has only tests.
package procedures
